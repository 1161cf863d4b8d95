# `--save-again` would not rename a directory that held its own `.cut-off` copy

Date: 2027-01-09. Status: fixed.

**Found by** the recorder's profile `recovery`, with renamed directories.

**Cause.** Only the last version of each update counted as its own, so the copy looked like a colleague's newer work.

**Fix.** All that such an update has written counts.

**Test.** `TestSavingAgainRenamesADirectoryWithItsOwnCopies`.
