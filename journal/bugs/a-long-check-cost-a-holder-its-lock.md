# A long check of an update's blocks cost its writer a lock

**How it showed.** A client held a lock, and saved 800 small files under it to an S3 that takes 50 ms a request. Another client waited for the lock and got it.
The save failed with "the lock or lease was lost", though its writer had been connected all along.
An earlier reviewer suspected this bug, and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it.

**The cause.** A device's renewals wait behind its update while [its blocks are checked](an-updates-blocks-stopped-its-device.md), and a lock runs out after two seconds.

**The fix.** While a check advances and its device is connected, the node tells the others (`front/checking.go`). For a term after that, all of them decline a take that would break a lock of [the process that signed the update](a-dead-holders-lock-outlasted-it.md).
A device puts a declined take behind its others, so that those do not wait for it.

**The test.** `TestALockOutlastsTheCheckOfItsHoldersBlocks`.

**The cost.** Nodes have one more kind of news. An attempt that would not wait for a lock, such as `flock -n`, waits until the check has ended. A holder that is paused meanwhile keeps its lock until then.

**What is left.** Leases are not protected, since they are meant to be recalled. A mount with `--writeback` can lose one in this way, and then keeps its deferred work in the home.
