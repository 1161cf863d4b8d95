# Founding is an act

Date: 2027-01-10. Status: current.

**The problem.** An empty file `never-ran` proved that a founder had lost nothing. A machine image from before the first start has that file too, so its node began a second, empty history.
[An earlier attempt](bugs/founders-on-empty-disks-began-a-second-history.md) concluded that two starts with the same bytes cannot be told apart. That is true of the bytes in the folder only.

| option | why not |
| --- | --- |
| A command to each first voter, always | Every script that follows the manual would wait for ever at `/readyz`. |
| The founding device's first call | The same: the manual starts the nodes before any device calls. |
| `found` leaves a process that waits for the nodes | It must outlive the command, on a machine that may sleep or not reach them. |
| The genesis expires | It misses an image that is put back within that time. |
| **`node init` is the act, and its word cannot be copied** | chosen |

`never-ran` now holds the boot's id and its own identity: inode, time of birth, number of links and file system. A copy has another identity. An image or a snapshot of a disk keeps that, but is booted anew.
A week's limit covers most of what is left. Where the word has lapsed, the nodes wait and name `node begin`, which gives it again. That is the first option, needed only where there is doubt.
It is the identity of `never-ran` and not of the key, since `rsync` leaves an unchanged key in place. A second `node init` renews nothing, since scripts run it at every start.

[Noticing a copy by its inode](what-a-restarted-voter-cannot-know.md) was rejected for nodes that have run: it misses snapshots, and stops a node that was moved. Here the boot covers snapshots, and a false alarm costs one command, once.
Nodes that are added later found nothing, so for them the file need only exist.

**Cost.** Whoever reboots or moves a folder between `node init` and the first start needs that command.

A word also counts [only once](bugs/a-rolled-back-founder-began-again.md), which covers a file system's own rollback.

**What is left.** Within a week of `node init`, all first voters can go back to before their first start by snapshots with memory. They then begin again, and the founder's device raises the alarm.
Each node's whole machine is then as it was when it had to begin. Where a system gives no time of birth, a copy that gets the same inode passes too.

**Tests.** `founders-folder-from-before-its-first-start-begins-a-second-history`, which failed before, `copied-founders-begin-on-their-operators-word` and `TestOnlyTheOperatorsOwnRecentWordLetsAFounderBegin`.
