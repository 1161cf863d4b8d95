# One node that could not reach S3 had saves ordered as void

**How it showed.** One node of three lost its route to the object store. For as long as that lasted, 5 of 18 large saves failed as not saved,
though the store and two nodes worked. Killing the same node failed none. A tester of the servers found this bug.

**Cause.** Before an update is ordered, the node of its session stores the blocks that it brings and looks for those that it names. That node asked only its own client
of the store, and any error made the update void. Reads and clients' uploads already went on to other nodes.

**Fix** (`internal/server/blocks/delegate.go`). When the store fails, the node has the other nodes store the blocks or look for them, with the calls that clients use.
The node that answers leaves the same marks of use in the store. The update is void only if the store fails for most of the others too, or for three of them.

**Tests.** `TestANodeThatIsCutFromS3StoresAndFindsBlocksThroughTheOthers`. `TestNodesThatAreAllCutFromS3SaySo` shows that the calls do not go round in a circle.

**Cost.** The node still tries the store first at each step, which takes five seconds if its packets are dropped. When the store is down for all, a save takes longer
to fail, and up to 20 seconds if so many nodes are down too that too few can say so.
