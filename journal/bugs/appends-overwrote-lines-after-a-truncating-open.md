# Appends overwrote lines after a truncating `open`

**How it showed.** One program appended to a log while another emptied it with `O_TRUNC`, as `: >log` does. The next appends went to the start of the file.
They overwrote earlier lines, and could replace those of another machine. It took a few tries on a real mount.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The [fix for `RWF_NOAPPEND`](a-write-with-noappend-is-appended.md) assumed that after a write the kernel's size is at least that write's end, and took a lower offset for no append.
But the kernel sets the size to 0 when the `open` returns, which can be after further writes.

**Fix** (`internal/access/mount/offset.go`). Until a handle that has emptied the file is written to or closed, writes do not raise the least size that the kernel may have.

**Tests.** `TestAnAppendThatFollowsATruncatingOpenLateOverwritesNothing` forces the order, and `TestAppendsOverwriteNothingAfterTheyHaveRacedWithATruncatingOpen` meets it on a real mount.

**Cost.** The open bug of `RWF_NOAPPEND` covers every offset of such a file, until it is written through that handle, or after that has been closed.
