# Saves were refused for an hour after a further disk had room

**How it showed.** An independent test filled nodes until blocks went to `data/`, and then freed the further disks. The blocks stayed, and saves failed for lack of space.

**Cause.** The move out of `data/` rested for an hour after a pass that moved nothing, and only a disk's loss or return woke it.

**Fix.** It also wakes once the further disks have gained room for a block, however that came about.

**Tests.** `TestBlocksLeaveTheHomeAsSoonAsAFurtherDiskHasRoom`, and the scenario `saves-are-refused-for-an-hour-after-a-further-disk-has-room`.

**Cost.** A look at two numbers each second.
