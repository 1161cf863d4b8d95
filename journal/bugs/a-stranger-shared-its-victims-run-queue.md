# A test's stranger shared a run queue with its victims

**How it showed.** `TestAStrangerStopsNobody/unfinished_frames` failed once: a newcomer's first save timed out. With six such tests on two busy cores it failed 7 times in 12.
A run of the tests for [mutating the client](../mutating-the-client.md) found this bug.

**The cause.** The attacker ran in the test's process, with hundreds of goroutines that each encrypt megabytes. A profile gave it 70% of the processor time, and the node 20%.
Go schedules goroutines and not parties, so each step of a handshake waited behind all of them, at both ends. A newcomer needs several new connections,
which the others already have. No real stranger can put its own work in a node's run queue, so the test was wrong.

The profile also showed a fault of the node. After refusing a session it read and discarded all that came for a second, although a stranger is allowed 8 KB.

**The fix.** The repeated attack comes from a process of its own. Its volleys, its pace and the newcomer's limit are the same, and the newcomer now begins only after the first volley.
On the same cores the test then passed 12 times in 12. A refused stranger's bytes beyond its limit stay unread. With that change alone, on two other cores, the test still failed once in 12.

**The tests.** That one, and `TestDrainingKeepsAStrangerToItsLimit` in `wire`. The fix costs nothing.
