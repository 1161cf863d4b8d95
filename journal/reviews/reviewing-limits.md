# Reviewing lapsing leases, pauses and updates that are left out

Somebody who had not written them tried to break three changes: [lapsing leases](../bugs/a-lease-cost-its-holder-a-lock.md), the ration that follows a slow device
together with [patience for slow frames](../bugs/a-slow-line-stopped-a-device.md), and [leaving out an early update](../bugs/saves-were-void-behind-an-old-lease.md)
together with [the bound on a replay](../bugs/a-false-epoch-took-a-clients-memory.md).

**Found, and fixed.** [One node could pause a device for ever](../bugs/a-node-could-pause-a-device-for-ever.md). Later, the same node could no longer keep it by asking for 16 s after each update.

**What held, by reading only.**

- A lapsing lease serves nothing, since it has ended before it is listed and no renewal extends a hold that has ended. It runs out, since each renewal carries its old term forward.
  A holder that takes it off the list while it is recalled is declined.
- An update that is left out is looked at again with a new stamp. Its obstacle is recalled, so that cannot be renewed, and it only grows older.
- An honest epoch costs at most 2 MiB before its last structure, by the meter that the replay uses. A structure that is left out adds nothing to a replay.

**A doubt.** A device that accepts no vouches is patient with slow frames from the start, so its first node can hold it for 512 s with one frame of 32 MB. That was not run. By reading it is so, and is the price of serving such a device on a slow link. A command gives up after 20 timeouts.

**The tests that were replaced.** Neither successor was quite as strict. The old test in `state` was the only one to compare a node's void for a young hold with its replay,
which still happens to takes: `TestANodeVoidsATakeThatWouldBreakAYoungHold` now does. The old test in `device` demanded that the update be saved in the end.
Its successor in `front` stopped where the save is handed back, and now follows it until it is proposed again with a new stamp.
