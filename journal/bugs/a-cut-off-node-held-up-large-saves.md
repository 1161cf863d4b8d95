# A node that was cut off held up large saves

**How it showed.** One node of three was cut off from the others. A client could reach it, and only one of the other two. An upload then never ended, although the majority had stored its blocks.
A [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) found this bug.

**The cause.** The client [asks a second node](one-node-fails-every-large-save.md) about each block. The cut-off node could find none, and called them missing.
The client then had to send them to any node but the first, and none that it could reach would take them.

**The fix.** A node that knows that it is cut off refuses to call a block missing, so the client asks another. And the client waits ten seconds at most for the second upload.
It then believes the first node, as it does when nobody else answers.

**The tests.** `TestANodeThatIsCutOffDisputesNoUpload` and `TestAPutEndsThoughTheNodeThatDisputesItTakesNothing`.

**The cost.** While that partition lasts, each upload waits two seconds for a second opinion. On a link so slow that an upload takes over ten seconds, a hostile node that drops blocks
can again have a save reported as not saved. The second upload goes on meanwhile.
