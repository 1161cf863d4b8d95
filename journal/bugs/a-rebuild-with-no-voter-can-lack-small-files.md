# A rebuild with no voter can lack small files

Date: 2027-01-09. Status: a limit.

Found by a review of the known issues. From 16 nodes on, a learner [is fed a save without its block](../parcels-in-the-log.md) unless it owns that. If all five voters are lost, and no owner that is left had been fed it, the rebuilt file cannot be read.

**Why no fix closes it.** A save is confirmed once three voters have it. If all five are lost, the last ones are on no other node, however learners are fed.
Feeding every block to every node would only make such a save vanish whole, or survive if some learner was a moment ahead of its owners. That costs 40 copies in place of 8.
And five lost nodes of 16 almost always hold all three copies of some other block. The blocks return if an old voter rejoins.

**Test.** `a-learner-that-survives-alone-names-the-files-that-it-lacks` rebuilds from one learner of 16 nodes: each file is read or named, and all return with a voter.
