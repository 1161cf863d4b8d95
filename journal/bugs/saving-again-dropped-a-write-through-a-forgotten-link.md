# `--save-again` dropped a write through a link that nothing showed any longer

Date: 2027-01-05. Status: current.

**How it showed.** Dave wrote through a hard link and removed that name, so the file's other name kept his write. Both changes were cut off, and Alice removed the name too.
He ran `recover --save-again` only once the chosen head had expired. It made a new file, removed it, and reported success. His write was under no name.
A [reviewer of the fixes for storage and commands](../reviews/reviewing-storage-and-commands-again.md) suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** Only the chosen head or the present tree can show that a name was a hard link. If neither did, it was taken for a plain file.

**The fix.** Once the chosen head has expired, any name may have been a link, unless the write itself made the file exclusively. So a later removal is left and reported, and a later rename keeps the version beside its own.

**The test.** `TestSavingAgainKeepsWritesThroughLinksOnceTheChosenHeadHasExpired` in `client`.

**The cost.** So late a recovery may keep files that the device had removed or replaced.
