# A sync did not follow a name whose case had changed

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of troubles that other tools' users report, on exFAT. A colleague renamed `notes` to `Notes`, and its files were deleted here and never fetched. A file's new spelling took two runs.

**Cause.** The old directory stayed for an excluded file, and kept the name. The new name was also looked up before the old was removed, and the kernel remembered the answer.

**Fix.** A removal comes first if a new name folds to its own. A directory that stays only for excluded entries gets the new spelling, if they are excluded there too.

**Test.** `sync-follows-a-directory-whose-name-changes-case`.

**Cost.** None.
