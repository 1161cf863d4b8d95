# An unsaved rewrite hid another machine's saves

Date: 2027-01-09. Status: fixed, but for one size.

**How it showed.** It was left over from [an unsaved truncation](unsaved-truncation-hides-anothers-saves.md). While a program had unsaved bytes in a file, new opens on its mount missed what others had saved since, for however long.
A review rejected the argument that one set of pages allows no fix: a new opener can have another inode.

**Cause.** A lookup always gave the node that had the draft.

**Fix.** A look now does the first of these that fits (look.go). None saves the draft.

| the other machine has | a new opener gets |
| --- | --- |
| appended, beside an edit or a larger size; or edited under a lock, while no descriptor here reads or the edit here is a holder's or later | the same inode, with the draft laid over that version |
| appended, beside a rewrite or a smaller size | the same inode, with those bytes after the draft's. The writer's next write there takes them out again, and a later look or the save puts them back |
| anything else | a second inode with the saved version, as beside any descriptor of an older one |

A second inode alone was not enough: it shows the text that a rewrite has cut off, and not the rewrite.

If the draft will replace the other version, the later of the two should show, as on a disk. A write asks no server, so [their order is not known](an-overtaken-rewrite-fails.md).
Their times decide, and any write after the mount has seen that version shows the draft again. A wrong clock thus chooses between two versions that the file really has, and changes nothing that is saved.

**Cost.** A second inode lacks the unsaved bytes, and a write through it first saves them. A reader of previewed appends sees them move when the rewrite goes on. An open with no lookup still gets its own inode.
The size that `stat` gives beside unsaved writes at a file's end still lacks others' appends, until a read saves those writes. Saving them for a `stat` would move them, and fail their program's next write.
`TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend` is expected to fail.

**Tests.** `unsaved-rewrite-hides-anothers-append`, `TestANewOpenSeesWhatWasSavedBesideAnUnsavedChange` and [the model](the-model-of-contents-was-relaxed.md).
