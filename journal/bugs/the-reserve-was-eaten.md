# Full disks lost their reserve

**How it showed.** With two of three disks down to their reserve, small saves went on through the third node until the two had no byte left. With all disks full, one user,
even one who could write nowhere, did the same with changes of attributes. Then reads and `revoke` stopped too.
Reviewers of the servers' storage and of the defences against hostile users found this bug at commit 17496af.

**Cause.** Only a node that was itself full refused saves. And it refused only updates that create something, and even put those into the log whole, marked as void.
Nothing limited what the others took.

**Fix.** Every node now counts the cluster as full when too few nodes can take a block, or no majority of the voters has room (`blocks/space.go`). A refused update is ordered in its
redacted form, without its changes or blocks. All else that a user has ordered meanwhile, reads and seals included, is charged to an allowance (`front/reserve.go`).
It is in proportion to what the voters have left above 2 MiB, and at most 16 KiB a second at each node. Administrators are exempt.
Pebble no longer sets room aside for its logs, which took 35 MB of the reserve at a time.

**Tests.** `TestANodeWithRoomKnowsWhenTheClusterIsFull` and `TestAUserCannotTakeTheReserveOfAFullDisk`, which needs root. They replace a script that took 100 seconds.

**Cost.** On a full cluster a user gets about 25 sealed reads a second from each node, and large batches of removals must be split. Every read adds to the history, so no reserve lasts for ever,
but [one user cannot take it all](the-reserve-was-eaten-around-the-allowance.md), and an administrator can still revoke, remove and shorten the retention.
The ping between nodes has one more field, so all nodes need this program.
