# `--save-again` overwrote what was written through a link

Date: 2027-01-05. Status: current.

**How it showed.** In the `recovery` profile of the [cluster's recorder](../../internal/lab/promises/README.md), a device wrote through one name of a linked file, removed that name,
and saved a new file under it. Its first text thus lived on under the other name. All this was cut off, and a colleague then saved the linked file.
After `recover --save-again` the first text was nowhere in the tree, but only in the log of `NAME.cut-off`. The command exited with 1, for the removal alone.
The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** The first text is saved as `NAME.cut-off`, and the removal is left so as not to take it away. The next write to the name then replaces
`NAME.cut-off`, as if it held an earlier version of the same file.

**The fix.** When such a removal is left, or that of a directory above, the version is spared: the next file under the name no longer replaces it. That costs one more `.cut-off` name.

**The tests.** `save-again-overwrites-a-write-through-a-link`, three cases of `TestSavingAgainLosesNobodysWork`, and `TestSavingAgainASecondTimeRemovesNothingThatWasSavedAfterTheRemoval`.
