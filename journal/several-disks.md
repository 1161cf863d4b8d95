# Several disks on a node

Date: 2027-01-10. Status: current.

**The problem.** A node had one folder. Several disks had to be striped beneath it, so one that failed cost the node's log, its ledger and all of its blocks.

These choices were reasoned through, and only the chosen ones were built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| the index | a pack store for each disk, asked in turn. A disk leaves by one change of a pointer | one index over all disks. It spares a lookup for each disk, but it holds no names, so a lost disk's entries could not be taken out of repair's sums |
| where a block goes | to any disk, by its room; a whole write to one | by its name. Adding a disk would then move blocks, and one write would sync every disk |
| a new disk or an empty mount point | only `node init-disk` can tell. It leaves a label beside the packs, with the node's key | take a folder into use when it is first named. A replaced disk has the old name, so the node would have to guess |
| a disk that comes back | its blocks count again, and second copies are dropped later | empty it. After a power cut, three nodes can lack a mount at once |
| a block that is on none of the disks that work | an error, until the disk is back, replaced or out of the settings | deny it once the refill is over. If all owners' disks were merely not mounted, readers would call that tampering |
| the data folder | takes only what fits nowhere else, and gives its blocks away | one disk among the others. It would fill up with them, and a full node would gain nothing from a new disk, since its log would still have no room |

**What a disk's return could have broken.**

- It has forgotten when its blocks were last used, as after a restart, but the collector does not start again. So sweeps spare it until they look only at later times.
- It may have garbage that the others have freed. No sweep counts for a purge while a disk is out or spared, and erasing goes on until it has reached all disks.
- A block moves only to a later disk, and lookups go in that order. Otherwise one could miss both copies.

**A lost disk counts as an emptied node**, whose refill excuses no silent peer. A roster in the data folder lets a start know of a loss while it was down.

**A wrong guess: that the packs' lock would keep two entries from being one folder.** Within a process it goes by the name. An independent test mounted one disk twice, and both stores wrote the same files, which lost every block.
A disk is now left out if its label is in use, or shows in the data folder too (`one-disk-at-two-mount-points-loses-blocks`, `TestAFolderUnderTwoNamesIsUsedOnce`).

**Limits.** A read that hangs is not given up: the reader asks another owner, and the call keeps its place until the kernel fails it. Each pack of 64 MB holds a descriptor. Nothing evens out the further disks but new writes.

**Tests.** `internal/server/blocks/disks_test.go`, `runbook-disk-out`, and the recorder's profile `disks`. That also takes single packs away, which only [repair's sums](repair-by-sums.md) can notice, and then demands a count with every copy.
