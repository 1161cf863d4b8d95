# Reviewing the mount

Someone who had not written them tried to break the fixes for saves, drafts, locks, unknown outcomes and `--writeback`.

## Found

| what went wrong | state |
| --- | --- |
| [Another descriptor saved what a failed `close` had left](../bugs/a-failed-close-was-saved-by-another-descriptor.md): it undid a confirmed save, or doubled a line | fixed |
| [A mapping of an older version undid a confirmed write](../bugs/a-mapping-undid-another-descriptors-write.md) | fixed |
| [A removal under `--stale` gave a lock two holders](../bugs/a-stale-unlink-gave-a-lock-two-holders.md) | fixed |
| [An orphan without the lock's descriptor is not fenced](../bugs/an-orphan-without-the-descriptor-is-not-fenced.md) | partly fixed |
| [A stale view outlived a sleep](../bugs/a-stale-view-outlived-a-sleep.md) | fixed |
| [A rotated log was no longer followed](../bugs/a-rotated-log-was-no-longer-followed.md) | fixed |
| [A moved file was not found in a small tree](../bugs/a-moved-file-was-not-found-in-a-small-tree.md) | fixed |
| [A wait failed for a lock that was never granted](../bugs/a-lock-was-lost-before-it-was-granted.md) | fixed |

A second reader attacked `withdraw.go`, `search.go` and the watchdog, tried the races that the first had only suspected, and fuzzed the mount.

| what went wrong | state |
| --- | --- |
| [A second try through an inherited descriptor appended twice](../bugs/a-second-try-on-one-descriptor-appended-twice.md) | partly fixed |
| [An open file was taken for removed when its old directory became protected](../bugs/a-file-was-lost-when-its-old-directory-became-protected.md) | fixed |
| [A file that was linked during its removal lost its writes](../bugs/a-file-that-was-linked-during-its-removal-lost-writes.md) | fixed |
| [A page that was dirtied while its file caught up undid a write](../bugs/a-mapping-undid-another-descriptors-write.md) | fixed |
| [A failed asynchronous append cut the file](../bugs/a-failed-asynchronous-append-cut-the-file.md) | fixed |
| [A colleague's file crashed or hung a mount](../bugs/a-colleagues-file-crashed-or-hung-a-mount.md) | fixed |
| [`pkill -9 -f forkguard` would kill the watchdog too](../bugs/a-killed-mount-hangs-on-its-own-guest.md), by reading | fixed |

## Earlier suspicions

| suspicion | verdict |
| --- | --- |
| A stale view outlives a sleep | true, and [fixed](../bugs/a-stale-view-outlived-a-sleep.md) |
| `tail -f` stops for good if the listing after a rotation fails | true, and [fixed](../bugs/a-rotated-log-was-no-longer-followed.md) |
| An unlock in the background releases a later lock | true, and [fixed](../bugs/an-earlier-unlock-released-the-next-lock.md) |
| A lease that is granted late does not end the stale view | true, and fixed: `TestAChangeUnderALateLeaseEndsTheStaleView` |
| A stopped mount skips drafts whose timed save has failed | true, and [fixed](../bugs/writes-lost-when-a-mount-stopped.md) |
| `link` is not guarded after a deferred write has failed | true, and [fixed](../bugs/writeback-mishandled-what-it-could-not-save.md) |
| `restore` changes an inode number | true, and [fixed](../bugs/restore-changed-an-inode-number.md) |
| `RWF_NOAPPEND` is ignored | true, and [partly fixed](../bugs/a-write-with-noappend-is-appended.md) |
| A change is queued just after the queue has ended | refuted: in 60 stops at random moments under four writers, none hung or failed, and all 12,083 confirmed entries were saved |
| A killed mount hangs while it has the kernel drop pages | refuted on Linux 7.3: killed three times with a thread in that very wait, it ended within 0.02 s. No older kernel was at hand |
| With `--stale`, a mapped file splits after renames and evictions | refuted: none of 240 did, with and without `--writeback`, each through three renames of its directories and three evictions |
| A distant machine may never get a busy lock | true, and [not fixed](#a-busy-lock-has-no-queue) |
| A mount's process ended with no output, twice | refuted as far as running can: three busy mounts outlived 28 rounds of killed, paused and cut-off nodes, 8 of which killed all nodes, and then exited with 0 |

## Held when run

- pjdfstest (8,798 cases), fsx (3 seeds of 3,000 operations) and fsstress (4 processes of 1,500), by default and with `--writeback`, each with `--allow-other`.
  Another machine saw the same files after fsx and fsstress. None of these is part of the project.
- `TestAnOpenFileIsSharedByItsNames`, which had failed once, passed 40 times while other threads started programs, whose closes save at random moments.
- The three tests in `internal/device/patient_test.go` fail without their fixes.

## By reading only

- A counter is not signed twice in any way that others can learn of. An update is forgotten only if its own record was cut short or not begun.
  Nothing is sent before a sync, that file is never added to again, and replay stops at the torn record. A failed sync or rewrite keeps the update.
- A `close` whose update is signed waits for as long as the home is full. A signal ends the wait, and failing sooner would let a failed call land later.

## As documented

A log that is open for writing, and has grown by another machine's append, follows a rewrite for new readers too: they share the writer's file.

## Changed tests

- `TestAFileWhoseNameWentToAnotherMachineDoesNotReplaceThatOnes` asserts all that it did. It repeats only a set-up in which nothing was lost, and fails after five.
- `unlock_test.go` forces the two orders that three deleted scripts met by chance: a late release, and a request during an unlock whose caller has gone.
- `writeback-drops-files-on-full-home` has the same files and the same check, and only makes room after 15 s instead of waiting for closes that now wait for room. It passed, in 134 s.

## A third reading

It attacked the turn, the genealogy, the bounds on the kernel's size, and the second reader's fixes. All five findings were caused by those fixes.

| what went wrong | state |
| --- | --- |
| [Appends overwrote lines after a truncating `open`](../bugs/appends-overwrote-lines-after-a-truncating-open.md) | fixed |
| [A mapping could not set a byte back while its file caught up](../bugs/a-mapping-undid-another-descriptors-write.md) | fixed |
| [A truncation after a failed write was ignored](../bugs/a-truncation-after-a-failed-write-was-ignored.md) | fixed |
| [A turn that was kept stopped all appends](../bugs/a-kept-turn-stopped-all-appends.md) | fixed |
| [Dropped process events misled the mount, and cost it memory](../bugs/dropped-process-events-misled-the-mount.md) | fixed |

**Held when run**, by default and with `--writeback`:

- pjdfstest (8,798 cases), fsx (2 seeds of 1,500 operations) and fsstress (4 processes of 600). Another machine saw the same files.
- Five appenders on two mounts, with some lines of 900 KB, beside reads, links and changes of times: each of 4,300 lines arrived once and in order.
  With every kind of truncation added, none of 14,000 appends had an offset outside the bounds.

**By reading only.**

- Programs' locks end before the turn's byte, and `flock` is another kind. Whoever has the turn waits for no program's lock, and gives the turn up however its save ends.
  A program that locks `client.WholeFile` without a mount is refused while a turn is held, and while it has that lock no append gets a turn.
- A daemon is refused writes only while a lost lock of its ancestor is still held, as is promised for descendants. It hears of dropped writes at `fsync` or `close`.
- Honest files stay far from the bound on an edit's leaves. A leaf has at least 768 KiB but at the end of a rewritten stretch, an append cuts a short last one anew, and a hole's have 4 MiB.
- The tests of orphans fail by chance only if a mount gets no CPU during some thousands of forks.

**Doubts.** That an append could overwrite after the kernel has evicted an inode was true, and is [fixed](../bugs/an-append-overwrote-lines-after-an-eviction.md).
Another doubt was reproduced, and is [fixed](../bugs/a-file-that-was-linked-during-its-removal-lost-writes.md): a file that was linked during its removal still lost its writes if the search after the removal failed.

**Changed tests.** The two that were marked assert what they did. The mount's parallel tests only start later. The first reproduction of [the late lease](../bugs/a-stale-mount-acted-on-an-old-view.md)
does stop at the other machine's `mkdir`. With `seal auto` it passes, and fails without the fix, as its replacement did ten times in ten.

## A fourth reading

It attacked `--stale`, new files and the bounds on the kernel's size, and tried the three open bugs again.

| what went wrong | state |
| --- | --- |
| [A stale view led changes and locks to the wrong file](../bugs/a-stale-view-led-changes-to-the-wrong-file.md), in six ways | fixed |
| [Appends to a new file replaced those of another machine](../bugs/appends-to-a-new-file-replaced-another-machines.md) | fixed |
| [An append overwrote lines after an eviction](../bugs/an-append-overwrote-lines-after-an-eviction.md) | fixed |
| [A failed write undid another machine's save](../bugs/a-failed-write-undid-another-machines-save.md) | fixed |
| [A second try appended twice where the mount may not trace](../bugs/a-second-try-on-one-descriptor-appended-twice.md) | fixed |
| [An orphan was not fenced where Linux tells of no forks](../bugs/an-orphan-without-the-descriptor-is-not-fenced.md) | fixed for those that are started after the lock is taken |
| [A write with `RWF_NOAPPEND` was appended](../bugs/a-write-with-noappend-is-appended.md) | fixed for `io_submit` |

**Held when run.**

- pjdfstest (8,798 cases), fsx (3 seeds of 3,000 operations) and fsstress (4 processes of 1,500), by default and with `--writeback`. Another machine saw the same files.
- Three mounts (default, `--stale`, and that with `--writeback`) appended to logs that they kept creating, and counted under a lock file that they kept removing, beside reads, changes of attributes and evictions.
  They did so in an open directory and a protected one, with and without faults of nodes. Every confirmed line arrived once, and no count was lost.

**By reading only.** No byte rests on the turn, on the nodes' filling of epochs for a silent writer, or on the genealogy's sweep.
Under `--stale`, modes and owners are checked against the view, so a `chmod` elsewhere refuses a removal late.

### A busy lock has no queue

Waiters poll. One machine held a `flock` for 0.2 s at a time, and asked again at once. Another, 40 ms away, did not get it within 15 s, twice. With turns of 0.02 s it needed 2 and 4 s.
No order among waiters is promised, and nothing is lost. A fair lock needs a queue in the verified state. A second lock that waiters take, as with the turn, would
delay all other ranges of a file for as long as one range is waited for. Neither was built.

## A fifth reading

It attacked the fixes of the fourth, and took up two findings of a recorded run with faults.

| what went wrong | state |
| --- | --- |
| [A refused write was read back](../bugs/a-refused-write-was-read-back.md) | fixed |
| [An `exec` could wait for its own failed close](../bugs/an-exec-could-wait-for-its-own-failed-close.md), on older versions of Linux than ours | fixed, by reading only |
| [After a loss under `--writeback`, removals fail until somebody runs `sync`](../bugs/writeback-mishandled-what-it-could-not-save.md) | open |
| [The marks of many holders add up to a stranger's](../bugs/an-orphan-without-the-descriptor-is-not-fenced.md) | open |

**Held when run.**

- All 74 scenarios that use a mount.
- Four mounts (two by default, `--stale`, and that with `--writeback`) took turns at 1,680 random steps, and the tree always matched a local directory's. The steps were opens with any of `O_APPEND`, `O_TRUNC` and `O_CREAT`,
  appends through descriptors that stayed open, renames, links, symlinks, removals, truncations and changes of attributes. No save failed in those runs, and no two calls overlapped.

**By reading only.**

- A process has one mark however many locks it takes, and on however many mounts. Only a line of holders that descend from one another gathers more. A program can still set its limit to anything that it could before.
- A broken handle drops only unsaved appends that came through it, and everybody who shares it gets `EIO`.
- No promise bounds the wait for a busy lock. The threat model has always said that a user can keep one for as long as he likes.

**Doubts, since reproduced and fixed.** Both need a full home. A write that failed halfway [changed unsaved bytes that it overlapped](../bugs/a-failed-write-changed-earlier-bytes.md).
A failed write through a mapping, just after another descriptor's save, [made its draft replace the whole file](../bugs/a-failed-write-undid-another-machines-save.md).

**Changed tests.** `TestAppendsOfAFailedCloseAreDroppedWhereItsCallCannotBeSeen` no longer wants a second try through the same handle to succeed. It is as strict about doubled lines, and now checks a bystander's too.
The mark had let `TestAnOrphanThatHasClosedTheLocksDescriptorIsFenced` pass without the record of forks, so its worker now sheds the mark.
In CI, the test of marked orphans now fails where it used to skip. Those that need tracing skip only without root, and now say so.
