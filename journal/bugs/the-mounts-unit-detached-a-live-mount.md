# The mount's unit detached a live mount

Date: 2027-01-09. Status: fixed.

**Found by** a comparison of the code with outside documents.

**Cause.** It ran `fusermount3 -uz` before each start. That takes away a mount that was made by hand, and a dead one before the program has noted its covers.

**Fix.** The line is gone, since the program clears dead mounts. The unit's `mkdir` may now fail, as it does on a dead mount.

**Test.** `TestTheMountsUnitDetachesNoMount` reads the unit. It was not run under systemd.
