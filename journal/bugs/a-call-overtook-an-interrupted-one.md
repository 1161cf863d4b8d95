# A later call overtook an interrupted removal

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. After Ctrl-C on `rm f`, a rewrite of `f` was confirmed and was nowhere.

**Cause.** The open read the tree before the abandoned update applied, and its writes went to a removed file.

**Fix.** Once a change has been interrupted, calls wait for its outcome before they look at the tree.

**Test.** `interrupted-removal-takes-a-later-save-along`.
