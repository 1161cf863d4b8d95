# A revoked key could introduce a node

**How it showed.** A reader of `internal/server/node/introduce.go` signed an amendment with an administrator's key, and sent it to a node with an empty ledger. The node took his keys for members.
He could also call a sole voter, wait until its policy had changed, and then stop it with an amendment of the policy before.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug.

**Cause.** An introduction was checked against the ledger's policy at the time of the call. That can be from before the key was revoked: a new or wiped node has only the first policy.
And any node listened whose log named one voter, as every empty log does if the file system began on one node.

**Fix.** A node listens only if it is itself the sole voter, and knows of no node that its ledger lacks. It drops an introduction if its policy has changed since the call.

**Tests.** `TestANodeThatKnowsItIsBehindHearsNoIntroduction` and `TestAnIntroductionIsVoidOnceThePolicyHasChanged`.

**Cost.** A founder with an old folder, and a `join` line that lists only nodes which are gone, hears the later ones only after it has begun to serve.

**What is left.** A sole founder whose data is lost or has gone back cannot know of later revocations, and believes the keys that it knows.
A key that is not revoked can stop a sole voter in this way, and leaves no trace in the history.
