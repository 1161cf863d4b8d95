# An unsaved rewrite hid another machine's saves

Date: 2027-01-09. Status: open. An attempt failed, and was undone.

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

If the draft will replace the other version, the later of the two should show, as on a disk. A write asks no server, so [their order is not known](an-overtaken-rewrite-fails.md).
Their times decide, and any write after the mount has seen that version shows the draft again. A wrong clock thus chooses between two versions that the file really has, and changes nothing that is saved.

**How it failed.** The scenario passed, and so did the model's reads for 1,008 seeds. But an independent test found four regressions at once, each from one file having two inodes with different contents:
[a mixed text was saved](locked-edit-lands-in-another-version-than-it-read.md), [`fsync` saved nothing](sync-of-a-file-skips-its-eclipsed-writes.md), [a holder missed its own write](holder-does-not-see-its-own-write.md), and [a `chmod` was undone](late-close-undoes-a-chmod-on-its-own-mount.md).
Each took a patch of its own, as any other call by path might. They lose data in silence, which the bug does not. And the preview held only while the rewrite was idle, as each write lands where that shows the appends.

**Tests.** `unsaved-rewrite-hides-anothers-append`, `open-misses-an-append-while-a-rewrite-goes-on` and `TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend` are expected to fail. The attempt did not cover the last.
