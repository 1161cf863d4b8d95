# Applying ten times the peak

Date: 2027-01-08. Status: its figures for the ledger are replaced by [applying-in-lanes](applying-in-lanes.md).

[At twice the peak](ten-times-the-peak.md), applying took 11% of three nodes' CPU, which looked harmless. But that was 38% of one goroutine, so it would be full at five times.
The ledger had 69% of it, telling the frontend 15%, keeping blocks 9%, and decoding 7%.

| change | what leaves that goroutine |
| --- | --- |
| a large entry is decoded and its structures hashed on four | most of the 7% |
| the frontend is told while the next entry is applied | the 15% |
| [parcels](parcels-in-the-log.md) | on a learner, most of the 9% |
| pins and the vector are seen to while the tree is hashed | 1.16 to 0.94 cores, below |

Only the last was measured. `BenchmarkTenTimesThePeak` has 25,000 devices and 500,000 files; one run each, at a load average of 150 on 32 cores.
**So the ledger alone still all but fills its goroutine at ten times the peak**, on a machine that busy.
Before that change, a third was the structures, a fifth the pins' owners, a sixth the tree's hashes, and a twelfth each the vector, warming the cache and the witness.
The next step would be to apply unrelated directories side by side.

A pipeline of whole stages was the rival. It lets `Apply` return before the ledger has the entry, and the log's audit and its terms rest on the opposite. Forking within an entry also shortens its wait.

## After a power cut

An earlier line of this work lost power on 40 machines, and took 13 s to reach the full rate. Learners had no log on disk, and all fetched it from the leader. Meanwhile they refused their clients, who ended up at the voters.
Two of its remedies are now here: from 16 nodes on a learner writes its log twice a second, and from 8 on a node that starts with the others keeps its clients for up to 6 s.

One machine cannot show a gain. 20 nodes in three zones, with 300 users at 3% of the peak, were all killed for 2 s, which loses no unsynced write. Nothing failed or was lost, before or after.
Before, at a load average of 280, the nodes were ready in 0.7 s and the longest wait was 3.3 s. After, at over 430, that was 2.0 and 4.4 s. Either way the longest wait was within 0.7 s of the longest silence.
