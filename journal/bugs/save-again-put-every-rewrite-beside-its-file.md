# `--save-again` put every rewrite beside its file

Date: 2027-01-09. Status: fixed.

**Found by** the recorder's profile `recovery`, once its authors emptied files and then filled them.

**Cause.** The truncation is skipped, so that a refused write leaves the old file. It was still noted as having replaced the old version, which the write then took for a stranger's.

**Fix.** A skipped change is noted as having changed nothing.

**Test.** `TestSavingAgainGivesARewriteItsName`.
