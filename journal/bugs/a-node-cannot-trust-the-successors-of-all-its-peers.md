# A node cannot trust the successors of all its peers

Date: 2027-01-09. Status: open.

**Found by** an independent test of the nodes. A node that was down while all that it knew were replaced never caught up, and asked for the removed nodes to be started.

**Cause.** Later nodes introduce themselves with signed amendments, but a node hears that only once a survey has shown its policy to be current.

**State.** The message and the runbook now ask for a `join` line, which brings it back. The node cannot do without one. If its administrator's key was stolen and revoked while it was down,
[the thief](a-revoked-key-could-introduce-a-node.md) can sign a chain that replaces the same peers. Both chains continue the node's policy, and no key that it trusts is left to choose between them.

**Test.** `node-that-was-down-while-its-peers-were-replaced-never-returns` is expected to fail. It also checks the message and the remedy.
