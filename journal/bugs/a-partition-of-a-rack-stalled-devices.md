# Devices tried the nodes of a cut-off rack one after another

**How it showed.** Forty nodes ran as processes on one busy machine, and some with consecutive numbers were paused. Four homes ran `stat` again and again, and four more did so with the fix.

| paused | slowest command before | now |
| --- | --- | --- |
| 10, for 35 s | 14.0 s, and 7 of 139 took over 5 s | 1.6 s, of 333 |
| 19, for 50 s | one of 94 failed after 30 s, and 11 took over 5 s | 6.4 s, and 1 of 276 took over 5 s |

A run on forty machines found this bug, during [the refused work](../reviews/the-refused-work.md).

A majority was up all the time, so no command should have failed.

**The cause.** After its first failure a device went on to the node with the next number, and each silent one cost a longer timeout than the last.

**The fix.** Each device goes round the nodes in a random order of its own, for sessions and for reads of the past. The idea is from [the refused work](../reviews/the-refused-work.md).

**The test.** `TestADeviceDoesNotTryTheNodesOfOneRackInARow`.

**The cost.** None. A file whose three copies are all out of reach still cannot be read until one is back.

**The restart of all nodes.** The same forty were killed for 2 s under 100 users and 312 operations a second. The longest wait was 3.9 s, those 2 s included, and nothing failed.
The wait of 24 s that was once measured came from the backlog of the full peak, and is within the minute that is promised. That load was not tried again.
