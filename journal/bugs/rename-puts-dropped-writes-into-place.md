# A rename put dropped writes into place

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. After a lost lock had dropped a temporary file's writes, its rename succeeded, and an empty file replaced the good one.

**Cause.** The rename saved the draft, but did not ask whether an earlier one had been dropped.

**Fix.** `publish` fails until the writer has heard: see [the same at a quota](rename-after-a-childs-close-publishes-an-empty-file.md).

**Test.** The scenario `rename-puts-dropped-writes-into-place`.
