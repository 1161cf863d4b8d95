# An unsaved rewrite hid another machine's saves

Date: 2027-01-09. Status: replaced by [an open that fails](../an-open-shows-every-save-or-fails.md). Two attempts failed, and were undone.

**How it showed.** It was left over from [an unsaved truncation](unsaved-truncation-hides-anothers-saves.md). While a program had unsaved bytes in a file, new opens on its mount missed what others had saved since, for however long.
A review rejected the argument that one set of pages allows no fix: a new opener can have another inode.

**Cause.** A lookup always gave the node that had the draft.

**The attempt** is in 26756092. There a look does the first of these that fits (look.go). None saves the draft.

| the other machine has | a new opener gets |
| --- | --- |
| appended, beside an edit or a larger size; or edited under a lock, while no descriptor here reads or the edit here is a holder's or later | the same inode, with the draft laid over that version |
| appended, beside a rewrite or a smaller size | the same inode, with those bytes after the draft's. The writer's next write there takes them out again, and a later look or the save puts them back |
| anything else | a second inode with the saved version, as beside any descriptor of an older one |

A second inode alone was not enough: it shows the text that a rewrite has cut off, and not the rewrite.

If the draft will replace the other version, the later of the two should show, as on a disk. A write asks no server, so [their order is not known](../an-overtaken-rewrite-fails.md).
Their times decide, and any write after the mount has seen that version shows the draft again. A wrong clock thus chooses between two versions that the file really has, and changes nothing that is saved.

**How it failed.** The scenario passed, and so did the model's reads for 1,008 seeds. But an independent test found four regressions at once, each from one file having two inodes with different contents:
[a mixed text was saved](locked-edit-lands-in-another-version-than-it-read.md), [`fsync` saved nothing](sync-of-a-file-skips-its-eclipsed-writes.md), [a holder missed its own write](holder-does-not-see-its-own-write.md), and [a `chmod` was undone](late-close-undoes-a-chmod-on-its-own-mount.md).
Each took a patch of its own, as any other call by path might. They lose data in silence, which the bug does not. And the preview held only while the rewrite was idle, as each write lands where that shows the appends.

**A second attempt** is in 9f071e13. It changes neither the draft nor the inode, so it can lose nothing. A new descriptor that only reads bypasses the pages, and gets the appends behind the draft, wherever that ends by then.
Both scenarios passed. But with `a1`, Bob's append and then `a2`:

| | |
| --- | --- |
| the file that is saved | `a1\na2\nBob's line\n` |
| what a reader got that went on reading, as `tail -f` does | `a1\nBob's line\nne\n` |
| a mapping, of the size that `fstat` gave | `a1\n` and eleven zeros |

**Why no fix is possible for appends to a rewrite.** A read gives bytes at an offset, and theirs is not known until the rewrite's last write. Shown at any offset before that, they must either move under the reader, as above,
or push the writer's later bytes from where it put them, or be overwritten. The reader could only wait for the writer's `close`, perhaps for ever. Today it gets a beginning of what is saved.

**Tests.** `unsaved-rewrite-hides-anothers-append` and `open-misses-an-append-while-a-rewrite-goes-on` are expected to fail. `followers-of-an-overtaken-rewrite-read-one-version` passes, and failed with the second attempt.
[A write at the end](stat-missed-an-append-beside-an-unsaved-write.md) has its own entry.
