# Write-back that others can rely on

Date: 2027-01-10. Status: current.

## Readers

**Problem.** Only a writer recalled an exclusive lease. A reader on another machine missed whatever was still queued.

| option | |
| --- | --- |
| The reader asks for the leases along its path, and waits | Verified, but every read of every user pays for a second proof. Not built |
| The node keeps the read back in its session | The holder's saves may need that session's vouch, and two holders that read each other's trees would wait for each other. Not built |
| **The node recalls the lease, and declines the read for a moment** | Chosen. It keeps no state, and devices already repeat a declined read |

This rests on honest nodes, like all recalls. A hostile one can show only what was saved, which is what it did before.

**What we missed.** An independent test found that `get -r`, `du` and `sync` still missed deferred files. They read the root once, and then at that epoch, which recalls nothing.
So a view now asks about its paths first, and is taken again, unless its first read has shown that nobody holds anything.

**Which state decides.** At first a node looked only at its newest state when the read arrived. If it had yet to apply the lease's grant, which the holder had learnt from another node, the read recalled nothing and missed the file.
The state that must decide is the one just before the read's ticket. The ticket's own epoch will not do: it can hold both the deferred change and the release, and the read may be answered from the state before it.

| where to search that state | |
| --- | --- |
| When the reply is built | Needs no mutex, but a slow reader's state may have left memory by then |
| When the ticket is ordered, for every read | Every read's search would run under the frontend's mutex, on the way of every epoch |
| **On arrival, and again at the ticket if a lease was granted in between, or a silent one was met** | Chosen. The second search is rare, and is charged to its user |

## Updates that only look

**Problem.** An independent test found that `rm` of a deferred file failed with "no such file", and that `mkdir -p` succeeded on a directory whose removal was deferred. Only an update that changed something met leases.

| option | |
| --- | --- |
| The node keeps such an update back, as it declines a read | It cannot know that an update will be refused, and a node that lags knows of no lease |
| The client reads the paths after a refusal, and tries again | Every refusal would cost a read wherever anybody holds anything, and the second try would come after the device's later updates |
| **Applying gives Leased** | Chosen. It holds whichever node is asked, and devices already repeat such an update in its order. It needs version 10 of the rules |

Looking breaks no lease. So while a dead holder's lease is left in the tree, a new device can wait a term for each such update, until somebody writes there.

## The third sync

**Problem.** The queue synced its log before each update, to record which changes that had. Otherwise a power cut would have them sent twice, and an append arrive twice.

The device's journal already has the update's tag on disk before the update leaves. So the tag now names the batch: 22 bits for the queue's run, 32 for the first serial, and 10 for the span.
The log is still synced when it is opened, after changes have been given up out of turn, and during a replay. With the tag ignored, the test of a power cut gets `123123` for `123`.

For 100 new files, each with an `fsync`, the mount made 315 syncs at `2f4f95cf`, and makes 212 (one run under `strace`). That is two for each file, as by default.
