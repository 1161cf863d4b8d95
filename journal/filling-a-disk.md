# Filling a disk from all peers at once

Date: 2027-01-10. Status: current.

**The problem.** A node with an empty disk got its blocks at 130 MB/s, whether the cluster was idle or busy. Each peer read, sent and waited in turn, within a fixed budget of 64 MB/s.
Both other owners of a block went through the same packs in the same order, so half of the blocks came twice. And nothing bounded the sum: 25 peers could send one node 1.6 GB/s.

**What was built.**

- A sender *offers* each batch first. The receiver declines what it has or expects from another, so the two owners share the work by themselves. An offer that is not kept lapses after 2 s.
- The receiver answers offers at the pace of [a client's transfer](pacing-transfers-by-pressure.md), with the same code, and with at most 48 MB on the way. That bounds all senders together.
- Each sender starts at its old 64 MB/s, speeds up while its own clients are calm, and works on six batches at once.

**Measured** with `GB=3 DURATION=8s bench/refill.sh`, in turn with the commit before, three runs each. Five nodes shared one virtual machine of 32 cores and one disk, and one lost its 2 GB. The load was a quarter of the peak. Nothing failed.

| | before | after |
| --- | --- | --- |
| idle: ready after, s | 15.0, 15.3, 16.0 | 1.7, 1.8, 2.0 |
| MB/s, with the restart | 127 to 130 | 989 to 1,171 |
| times that each block was sent | 1.4 to 1.7 | 1.0 |
| under load: ready after, s | 15.1, 15.5, 15.9 | 8.1, 8.1, 8.2 |
| p99 of reads, ms | 14.5, 14.8, 21.1 | 12.2, 12.4, 13.2 |
| p99 of saves, ms | 22.7, 24.0, 32.5 | 20.3, 20.8, 21.0 |

A restart that lost nothing took 0.7 s, with p99s of 12 to 17 and 18 to 26 ms. So the refill does not show in them. The host disturbed the worst old run. The three changes were not timed apart.

**The limits.** One synced stream of `dd` wrote 311 MB/s to that disk, so several at once get more from it, and it is no true ceiling. The link was loopback. The idle rate would fill 10 Gbit/s, but no real link or disk was tried.

**What stands in the way.** Under load it moved 250 MB/s, which is four senders at their starting rate. The load ended at about the same moment, so that may be a little high.
The likely cause is that a sender speeds up only if about three windows in four are calm. The waits suggest that there was room for more. With 40 nodes the receiver's 350 MB/s would bind instead.

**Not built.** *Only a block's best other owner sends it.* That needs no call, but the others must then wait for it or take over, and the slower one sets the time.

**Tests.** `TestAnEmptyNodeIsSentEachBlockOnce`, `TestAnOfferThatIsNotKeptHoldsNobodyUpForLong`, `TestAReceiverTakesWhatItsClientsLeave`.
