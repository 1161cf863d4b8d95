# The reserve of full disks was eaten around the allowance

**How it showed.** On a full cluster, one user made an epoch with each of four kinds of call, at no charge: seeking a block, asking for grants, asking for a range beyond the head, and naming a head
beyond the node's. A thousand took a second. And a user who kept within the allowance, but never stopped, used up the reserve in the end, and with it everybody's reads.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) found these bugs.

**Cause.** A node catches up with the log by ordering a ticket, and only the tickets of reads were charged. And the allowance went by what was left, whoever had taken the rest.

**Fix.** While the disks are full, the first three calls catch up by a marker, which makes no epoch. The fourth needs its epoch for a proof, and is charged. Each node also counts what each user has taken
since the disks became full, and takes that off the user's view of the reserve, once for every node. So a user who never stops is charged for at most half of what was left (`front/reserve.go`).

**Tests.** `TestCallsThatAreNotOrderedDoNotTakeTheReserve`, which needs root, and `TestAUserWhoNeverStopsLeavesTheOthersHalfOfTheReserve`.

**Cost.** On full disks those calls take up to 100 ms longer. A user who works through one node of n is stopped after one part in n+1 of the reserve, until there is room again or that node restarts.
