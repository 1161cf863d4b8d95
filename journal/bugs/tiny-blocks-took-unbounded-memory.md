# Tiny blocks took a node's memory without limit

**How it showed.** A user who could write nowhere uploaded six million blocks of four bytes in 25 seconds. The node then held 144 MB more, also after a restart, and reported no trouble.
A reviewer of the defences against hostile users found this bug at commit 17496af, and a reviewer of the fix found another case.

**Cause.** The index of a node's blocks is in memory, at about 24 bytes a block, and no limit counted it. So tiny blocks used up the memory long before the disk.

**Fix.** The index may take a sixth of what the tree may, which is an eighth of the machine's memory. At that limit the node counts as full: it refuses uploads, says why in `cluster status`,
and takes them again once garbage has been freed. The cache of an object store is trimmed at the same limit.
At first that missed the blocks that ride on an update which creates nothing: a full node took 30,000 of those into an index with room for 7,282. It now voids any update that carries a block.

**Tests.** `TestTinyBlocksFillANodeBeforeTheyTakeItsMemory` and `TestAUserCannotCarryTinyBlocksIntoAFullIndex`.

**Cost.** A node holds at most about five million blocks for each gigabyte of its machine's memory. A user can still fill the nodes in this way, as with large blocks, and with less traffic.
