# An emptied disk was called refilled while a silent node had its blocks

**How it showed.** A save is acknowledged at two copies. One of those nodes lost its disk and the other fell silent, before the third copy was made.
The first then passed `/readyz`, which told the operator that the second could be emptied too.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) suspected this bug, and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it.

**The cause.** A refill does without one silent node, so that nodes can be restarted while another is down. It did so even for a node that had lost its copies.

**The fix.** A node that has run before and finds no folder of blocks writes `data/blocks.emptied`. Until every other node has sent it its share, across restarts too, it excuses none.

**The test.** `TestAnEmptiedDiskIsNotRefilledWhileASilentNodeMayHaveItsBlocks`.

**The cost.** While another node is down, a replaced disk serves but fails `/readyz`, and `node remove` of that other node needs `--force`.

**What is left.** A node that gets an old copy of its disk, or loses `membership` as well, cannot know that it had more, and still excuses one.
