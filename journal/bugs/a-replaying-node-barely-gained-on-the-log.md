# A node with a new disk barely gained on a busy cluster

**How it showed.** Under load, a node whose disk had been emptied took up to 157 s to become ready, where the documents say a minute. Its blocks were back within seconds.
It replayed the log at thousands of entries a second at first, and then at about 500, little more than the cluster added.
The whole campaign failed on it too, at 871394b, with `wiped-disk: nodes [4] are not ready`. On a copy of that cluster, the replay made 10,000 epochs a second while no client worked, and 1,150 while they did.
A tester found this bug during [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md), and so did the fault campaign.

**The cause.** A node keeps the vouches that it hears for epochs that it has yet to apply, up to 4,096. After each entry it copied all of them, with an allocation for each.
That took three quarters of the replay's time. The entries that came in meanwhile brought more vouches, so the list stayed full.

**The fix.** The list is kept in the order of the vouches' sizes, and a node looks only at those that have become due.
In one run each, with three nodes and 45 s of history under load, the wait fell from 28 s to 2 s.

**The test.** `TestEarlyVouchesCostNothingUntilTheirEpochs`. `TestEarlyVouchesCountOnceTheyAreDueIfTheyAreTrue` shows that they still count.

**The cost.** None. The wait still grows with what the node must fetch, at 64 MB/s from each of the others.
