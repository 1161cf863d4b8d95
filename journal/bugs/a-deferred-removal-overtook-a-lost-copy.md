# A deferred removal overtook a lost copy

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. After a restore, the log of a killed `--writeback` mount removed an original whose copy was lost. Its replay also made the first `recover` fail.

**Cause.** Every command began by replaying that log, `recover` too, though its changes came after the saves that were cut off.

**Fix.** `resume` and `recover` replay nothing. If saves may have been cut off, they move each deferred change that removes, moves or replaces something to `unsaved/`, and say so. The next command saves the rest.
Holding the whole log back until all cut-off saves are repeated was rejected: large ones never can be, and no mount could start meanwhile.

**Test.** `deferred-removal-overtakes-a-cut-off-copy`, `recover-fails-beside-deferred-changes`.
