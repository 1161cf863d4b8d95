# One node that claimed every block failed every large save

Date: 2027-01-05. Status: current.

**How it showed.** One hostile node of three answered that the cluster held every block, or took blocks and dropped them. The honest nodes made the update void.
It was reported as "not saved", so nothing was lost. Each new try ended the same way.
A reviewer of the defences against hostile servers suspected this bug, and a [reviewer of the fixes for forks](../reviews/reviewing-forks.md) reproduced it.

**The cause.** Each block is asked for, and sent, at the first node in its own order, and the client took that node's word. So a large file met the hostile node each time, with the same blocks.

**The fix.** When a node says that it holds a block, or has stored it, the client asks a second one (`disputed` in `bulk/client.go`). If that cannot find the block, the client sends it,
and never twice to one node. This needs no memory of a failed save, which a new command would not have. If no second node answers within two seconds, the first is believed.

**The test.** `TestOneNodeThatClaimsEveryBlockFailsNoLargeSave`, with both lies.

**The cost.** Each block that does not travel with its update takes one more small call, and the node that answers asks the block's owners. With an object store, it may ask that too. This has not been measured.
A hostile node can have a block sent twice. Two hostile nodes together can still make a save fail.
