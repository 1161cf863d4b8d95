# Saving again removed the wrong file

Date: 2027-01-09. Status: fixed.

**Found by** two independent tests of recovery. A colleague had moved a file and made another in its place, or had copied a large file. `--save-again` then removed the only version that was left.

**Cause.** A version from before the split counted as the one that the change had meant, and as needed by nobody. A device does not record what colleagues did on the side that was lost.

**Fix.** If a colleague may have changed names or saved a large file first, a removal is left, and a replaced version is kept as `NAME.cut-off`. A first attempt trusted a change that named the version
it removed. That proves which file was meant, but not that its copy is safe. The cost is more `.cut-off` files and more removals to redo by hand: in a busy team, nearly all.

**Test.** `save-again-removes-a-file-that-nobody-removed`, `save-again-removes-the-original-of-a-colleagues-lost-copy`, and two cases of `TestSavingAgainLosesNobodysWork`. One older case there now expects a further copy.
