# Removed nodes and revoked devices kept their connections

2027-01-05

**How it showed.** Over connections that it had opened before its removal, a node fetched new blocks, stored its own, and handed the others vouches that nobody
had signed. They passed those on, and their clients reported tampering. A revoked device got a session for a second if it had held back its hello, and kept
its connection for blocks for good if the node had taken a snapshot since that was opened.
Reviewers of the defences against hostile users and of the client found these bugs at commit 17496af.

**The cause.** Membership was checked only when a connection opened. Only the front that had admitted a device knew of its connection, and a snapshot replaces the front.

**The fix.** A node closes a removed node's connections for news, blocks and backups.
A session is checked again when its hello comes. A front that is closed closes every connection that it admitted.

**The tests.** `client/shutout_test.go`, and `TestNoConnectionForBlocksOutlivesTheFrontThatAdmittedIt` in `internal/server/node`.

**The cost.** Devices connect again for blocks after a node has taken a snapshot. False vouches have [a fix of their own](honest-nodes-served-false-vouches.md).
