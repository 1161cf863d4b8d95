# Two zones cannot protect a save

Date: 2027-01-10. Status: fixed. Two zones are refused, and a cluster that has them confirms only what both hold.

Found by a review of the known issues. With two zones, a confirmed save could be lost with one of them.

**Why Raft cannot do it.** Of three voters or five, one of two zones has a majority. So a cluster either confirms saves that one zone holds, or stops saving without either zone.
Waiting for the other only while it answers protects no save that is made during a partition, which is how the loss of a zone often begins.
So `found`, `node add` and `node zone` refuse to make two, and `--fewer-zones` drops the labels. Clusters from before must still run, and retiring a working third zone still leaves two.

| for those | result |
| --- | --- |
| Demand copies of blocks in both zones (00fea074) | Not enough: a `mkdir` has no block, and a small file is in the log. It is one half of the fix. |
| Keep the votes even, two and two | Built earlier. It held only for four nodes, once all voted. A dead one kept its vote, so the other three could not restart without it. |
| One vote in each zone | Not built. Any voter's crash would stop reads too, and the amendment that drops the zones could not be committed. |
| Apply only what both zones have | Not built, for the same reason. |
| **Hold back the reply** | chosen |

**The fix.** While the policy has exactly two zones, each node syncs its log after every entry, learners too, and says so in a 12-byte item of the log. A reply that confirms an update or an amendment waits until an active node of each zone has said that.
Going through the log costs one item for each node, where telling every node would cost one for each pair.
Reads, seals and changes of the nodes do not wait. Nor does a zone count whose nodes a rebuild has left out, or an administrator with an alarm could neither resume nor drop the zones.
A dead fourth voter now loses its vote, as anywhere, which ends the wait after a restart.

**An administrator's saves.** A device's updates are in one order, so one that waited would keep her from dropping the zones. Hers are therefore held before they are ordered, until both zones have just answered, and are void once a zone has been silent for ten seconds.
A first version ordered the save when her session ended during that wait, and so stalled her after all.

**Three holes, which an independent test of zones found.** The rule is now: while one zone may commit alone, a reply waits until two zones have the entry and its blocks.

| hole | what is done | not chosen |
| --- | --- | --- |
| Small blocks went to all nodes in the log, so that a notice could stand for them. A node that took a snapshot gave notice without them. | The answering node stores them as it does large ones, before it replies. | No notice until the refill ends: that brings only the node's share, and the other owner in its zone may be dead. Storing them before the ordering: a save would be void after 20 s of silence, and not wait. |
| The wait ended when the policy had three zones, though the third had never started. | It goes by the voters, and lasts until two zones have all that one may have committed. That covers the minutes after `node zone` too. | |
| A zone that was lost just after an administrator's probe stalled her device. | While she drops the zones, her device asks the nodes to let her held replies go. She has just chosen to do with one zone. | Signing the amendment blindly behind the save: it needs the present policy, and a read if any directory is protected. A reply marked "in one zone": a write-back log would take that for saved. |

**Costs.** A save in two zones waits for one more sync and one more commit. That was not measured.
Reads go on in one zone, so a device that read while the other was silent raises the alarm if the first is then destroyed. It loses no confirmed save.

**Tests.** `two-zones-are-refused`, `two-zones-confirm-a-save-that-only-one-holds`, `two-zones-of-two-nodes-confirm-only-what-both-hold`, `two-zones-of-two-never-restart-while-one-node-is-dead`, `a-zone-of-learners-has-every-confirmed-save`,
`two-zones-confirm-a-small-file-on-a-snapshots-word`, `a-third-zone-that-never-started-lets-one-confirm`, `busy-administrator-cannot-drop-two-zones`,
`TestASaveWaitsForANodeOfEachOfTwoZones`, `TestSavesWaitForTwoZonesUntilTheVotesAreSpreadAndTwoHaveThem`, and the simulation's `TestSyncPutsAllThatIsCommittedOnAnyNodesDisk` and `TestTwoZonesOfTwoRestartWithoutADeadNode`.
