# A sync deleted before it found that a directory could not go

Date: 2027-01-09. Status: fixed.

**Found by** an independent comparison with rsync. A file was to replace a directory that held an excluded file. All deletions were made, and that file then failed, so it was under neither name.

**Cause.** Whether the directory could be emptied was learnt only by emptying it.

**Fix.** Both directions look through it before they stage its successor, so the entry fails with the others, and nothing is deleted.

**Test.** `sync-deletes-though-a-file-cannot-replace-its-directory`.
`TestBothDirectionsEndAsRsyncDoes` demanded rsync's outcome there, against the manual. It now demands that nothing is deleted, removes that directory, and then compares as before.
