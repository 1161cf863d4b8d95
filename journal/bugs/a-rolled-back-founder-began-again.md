# A founder whose disk was rolled back began an empty history

**How it showed.** It was a known limit of [the rule for founding](../founding-is-an-act.md). If the disks of all first voters went back to before their first start, with no reboot and within a week, they served an empty file system.

**Cause.** The operator's word counted for as long as its file was the very same. A rollback restores that too.

**Fix** (`node/spent.go`). A word counts only in one boot, so the machine's memory can remember that it has been used. Each account has one list of those, in `/dev/shm`. The node then waits, and names `node begin`.

**Tests.** `TestTheOperatorsWordCountsOnce`, and the scenario `founders-disk-that-is-rolled-back-begins-a-second-history`.

**Cost.** About 100 bytes of memory for each founder, until the next boot.

**What is left.** The list is lacking on other systems than Linux, and in a container that is made anew.
And no fix is possible for a snapshot with memory, unless every founding waits for a person. The machines and all that they can hear are then as they were at the true first start, when they had to begin, and no node has the history that they would wait for.
