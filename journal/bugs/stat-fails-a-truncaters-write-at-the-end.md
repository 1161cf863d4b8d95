# A stat failed a truncating program's write at the end

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. After `O_TRUNC`, another machine's save and a `stat`, a write at the end that `lseek` gave failed with `ESTALE`.

**Cause.** `lseek` gave the size of [the preview](stat-fails-a-rewrite-beside-anothers-append.md), which the write then undid.

**Fix.** A write at the end of a preview keeps it, as on a disk.

**Test.** The scenario `stat-fails-a-truncaters-write-at-the-end`.
