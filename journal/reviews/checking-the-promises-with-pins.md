# Checking the promises with pins

Pins, placement groups, declined requests and the mount's new rules were checked apart from the work that made them. At commit a763ddef, `internal/lab/promises/RESULTS.md` has every run of the recorders.

## What was found

The recorders found no wrong answer. Reading the rules and trying their edges on real mounts found these.

- **A rewrite under a lock was silently superseded.** [Fixed](../bugs/a-write-follows-the-last-lock.md). The recorders never open an output before its lock.
- **An `open` missed another machine's append.** [Fixed](../bugs/an-open-missed-an-append-beside-a-local-appender.md). It showed as one failure of an old test on a busy machine.
- **A container's own cover can be lost**, and its secret then goes to everybody (`container-keeps-its-own-cover`). That had been [argued to be inherent](../a-covered-name-keeps-its-node.md#covers-in-other-namespaces), and is not.
  On a disk, an edit in place and a directory's rename keep the cover. The host can read it in the container's `/proc/PID/mountinfo`, and the mount already reads other programs' `status`.
  It is inherent only for namespaces whose processes the mount cannot see. The fix needs a scan that does not slow lookups, so it is an open bug. [Asking the kernel](../asking-the-kernel-for-a-containers-cover.md) was tried.
- **One copy of a home saved nothing for 42.6 s**, on a lossy network and an overloaded machine, while it went on reading. Its oldest update was in a protected directory, which takes two counters, and all others stood behind that.
  Its twin kept saving, and yields for 4 s at most (`maxYield`). Of other devices' 16 such updates in that time, 10 took longer. So the pause probably never grew long enough.
  It was not reproduced. A pause that lasts until the other copy's update has ended would need no such limit.
- **The profile `recovery` could not get past a `resume`**, for want of the root key. Only the recorder was at fault.

## The tests that were replaced

| test | what it had lost | now |
| --- | --- | --- |
| placement | a floor on a node's share; a bound on each change, not only the mean | It has both, by exact counts of groups. With three zones, copies must move only in the zone that changes. |
| a busy node's memory | it stopped looking at the first decline | It looks 50 times more. |
| a command on a fork | commands that run in a host | One does, and the host is then killed. `log` is tried again, too. |
| a quick read beyond a `resume` | it had no successor | `TestAReceiptCannotLieBeyondAResume`. The verifier was right. |

The other replacements demand as much of the data, or more. One verdict is truly weaker with pins: a single read by a home's other copy can leave a fork "unproven". The threat model says so.

Counting groups for 4 to 100 nodes showed two costs of [few copysets](../few-copysets.md) that the figures for 40 hide. Without zones a removal moves 6.5 shares at 64 nodes, and 11 at 96.
And unless there are exactly three zones, one removal can change all three owners of a group, also at 40 nodes.

## Two arguments that stand

- [A stale view refuses a writer](../a-lookup-does-not-say-what-it-is-for.md): the requests are equal, and the refused call changes nothing. The case of a mode under `--allow-other` has still not been run.
- [Endorsements by a revoked key](../a-note-carries-its-endorsements.md): the reader's inputs are the same with honest and with hostile servers, and the verdict is never "consistent".

## Not tried

No recorder drives the build caches, or a hostile server under a mount. The profile `power` was not run.
Since only some sets of three nodes own blocks now, the profile `owners` may cut off three that own none, and does not say so.
