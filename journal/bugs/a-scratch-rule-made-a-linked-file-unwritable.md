# A scratch rule made a linked file unwritable

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of scratch directories.

**How it showed.** A file with another name elsewhere could not be written once its directory was made scratch.

**Cause.** A client marks contents as scratch by their path. Apply denied that mark unless every name was under a scratch rule, or the other name would lose its history.

**Fix.** From version 7, apply stores such contents as not scratch. Collection goes by the signed change, which still has the mark, so the update's result says that its contents are to be kept.
Asking first would cost every scratch write a round trip, and refusing the rule would leave the files that are stuck already. Neither was built.

**Tests.** `scratch-rule-makes-a-linked-file-unwritable`, `TestOnlyARuleMakesContentsScratch`, `TestALinkedFileKeepsItsHistoryUnderAScratchRule`.
