# Two zones cannot protect a save

Date: 2027-01-09. Status: open.

Found by a review of the known issues. With two zones, a confirmed save can be lost with one of them.

**Why no fix is possible for three nodes.** Three nodes in two zones have one alone in its zone. The manual promises that three go on saving without any one, and a save that is confirmed while that one is down is in one zone.
Waiting for it only while it answers protects no save that is made during a partition, which is how the loss of a zone often begins. `cluster status` and the commands say that it takes three.
With two nodes or more in each zone, every save could wait for both, and the cluster stop without either. That was not tried.

**Test.** `two-zones-confirm-a-save-that-only-one-holds` is expected to fail.
