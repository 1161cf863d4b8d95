# One entry stopped a whole restore

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of purging, and then by reading for the same mistake.

**How it showed.** A file with one purged block inside made the nodes void its whole batch, on every run. So did a lost block. A directory that had got a rule or a quota since, and so could not be removed, did the same.

**Cause.** Only a file's root was held against the purged blocks, and nothing asked whether a tree could be removed.

**Fix.** After a void update, the restore looks into that batch's files, and plans again without those that are purged or incomplete. Looking beforehand would read every index of every restore.
A directory that cannot be removed stays whole. The error at the end names the first entry that was left out. A file whose old version is left out is not removed from where it has moved to.

**Tests.** `purged-block-blocks-a-whole-restore`, `TestRestoreGoesOnPastADirectoryThatItCannotRemove`, `TestRestoreKeepsAMovedFileWhoseOldVersionIsPurged`.
