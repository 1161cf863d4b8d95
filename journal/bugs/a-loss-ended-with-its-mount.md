# A loss of deferred changes was forgotten after a kill

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. A killed mount's copy was overtaken, and `sync` and `rm` of the source both succeeded.

**Cause.** Who had yet to hear of a loss was known only to the queue that had it, and the replay threw its queue away.

**Fix.** That is stored beside the kept changes before they leave the log, and every mount, `rm` and `mv` reads it. A damaged log counts as a loss anywhere in the tree.

**Tests.** `loss-after-a-kill-fails-no-fsync`, `rm-after-a-kill-heeds-the-loss`, `TestALossIsReportedOnceAfterAnyNumberOfRestarts`.
