# Checking the promises after the redesigns

The mount, the servers' recovery and the notes were redesigned after ee36c88. So the [recorders](../../internal/lab/promises/README.md) were run again, on new random seeds and each seed once:
21 runs of a cluster, 13 of mounts with the recorder as it was first written, and 11 with the present one. The cluster's recorder was also in its first form, which has fewer profiles and rules.
No run found lost data, a false alarm or a hidden fork. They found three bugs: an `msync` that failed though its change was saved, rewrites that fail for a stranger's lock, and a node that would not stop.
Only the last is fixed, **so the recorders of mounts do not hold on the newest code.**

Fixes were still landing, so the runs are of several commits. The machine was badly overloaded: the runs had 20 of its 32 cores, and shared those with other tests.
Many made under half the saves of a run at 17496af, so they are weaker evidence.

## What failed

**An `msync` failed with `EIO`, and the next holder read its change** (seed 983761). That is a wrong answer: a program that repeats the change makes it twice. The save had applied when the mount was paused for 3 s.
When it woke, another program's lock was found lost, and that program's writes were dropped. `reportDropped` then fails every `fsync` on the mount until that lock is released, whoever calls it and whether or not the file is saved.
`fsync-fails-for-a-saved-append-beside-a-lost-lock` shows it with an append: it passes at ee36c88, and fails at c890726.
It was fixed after these runs: a lock now remembers which files' writes were dropped, and only an `fsync` of one of those fails. Failing only the holder's own process would have had a child's `sync FILE` miss the loss of its parent's writes.

**A rewrite fails with `EIO` because of a lock that has nothing to do with it.** Two machines rewrote one file with `O_TRUNC`, and neither took a lock. The later `close` or `fsync` failed, where the last to close should win.
No lock was lost, so nothing excuses that. It came with c8c6f11, which keeps a late truncation from erasing any save that had a fence. But every update of a mount is fenced by all of that mount's locks.
So one open SQLite database on the other machine is enough, and by the documents so is a lease of `--writeback`. No run before that commit showed it, and most since did. The call does report its failure, and nothing that was confirmed is lost.

`rewrite-fails-for-a-strangers-lock` shows it: it passes at ee36c88 and a1f14f2, and fails at c890726. It is marked as open. None of the ways out was built:

| way | cost |
| --- | --- |
| Undo c8c6f11. | `flock LOCK cp NEW FILE` is erased in silence again, which is worse. |
| Let the `close` succeed, and keep the other version. | That is what a disk does if all the writes came before the other save. The mount does not know whether they did, and would drop later ones in silence. |
| Excuse it in the recorders. | The requirements allow two new excuses, and this is a third. |

**A node did not stop within a minute of SIGTERM** (`wiped`, seed 289506). The nodes were being stopped in turn, and the last had just become the leader.
Its count of blocks found 4,348 lost, since the others were gone, and began to rescue them from its cache. `Counter.Rescue` synced the disk once for each block and
did not look at its context, and a node waits for its count before it stops. The stacks showed that. The load made each sync slow, but the wait had no bound on any machine. It now ends between batches, and syncs once for each (`TestARescueEndsWithItsCount`).

**Three small updates of a copied home were "not saved"** (`no-needless-void`; `retention`, seed 39101, at c9a2a1d). That run is one of [another series](trying-to-break-rebuilds-and-catching-up.md), and is not in the table.
The copy was paused for 27 s with an update in flight. Its twin went on, and the history of that time expired, so that update ended as "can no longer be known". Of the three, two had been submitted behind it,
and the third behind one of those. They were rightly not made again, since they may rest on it (promise 15). `Device.signAgain` reads the same at ee36c88; the case was not run there.
The rule has no excuse for it, and was left as it is. So a long run of `retention` can fail with no bug.

**The first recorder of mounts fails its rule of patience**, in every run. Apart from those rewrites, 638 calls broke it. It excuses `EIO` only for the holder of a lost lock, and a lost lock now
[fences the whole mount](../fencing-the-whole-mount.md). The requirements allow that, and `ESTALE` for a removed file, which no violation needed. No other rule of it failed.
Each call was checked against the record by a script. Each had `EIO`, and its mount's log named a lost lock during the call, or refused a save for one then and named it within three seconds of the call.

One call had no such line: a `mkdir` on a paused `--writeback` mount (seed 106559), for which the log said only "the lock or lease was lost". The first guess, a lost lease, was wrong.
The call had begun while a program there held a lock. That program closed its file 50 ms later, but no other machine got the lock until 2.2 s into the pause. So the release was waiting
for the `mkdir`, and the lock was lost meanwhile. That is inferred from the record. The log names no lock on this path.

The fence has a price. In one run 260 of 14,014 calls failed for other programs' locks. In another, SQLite kept a lost lock for 5.3 s, and its mount saved nothing for that long.

## The cluster

Each run has two minutes of faults. The load is the machine's average at the start and at the end.

| profile | seed | commit | load | saves | longest stall | result |
| --- | --- | --- | --- | ---: | ---: | --- |
| `wiped` | 289506 | a3bec3d | 128 to 265 | 16,025 | 0.2 s | **no-crash: a node did not stop** |
| `five` | 102535 | a3bec3d | 131 to 259 | 12,650 | 1.5 s | held |
| `five` | 503257 | 941d99b | 108 to 129 | 17,220 | 0.6 s | held |
| `hostile` | 666065 | bacf33d | 174 to 131 |  |  | held |
| `hostile` | 542125 | f1d9e6f | 56 to 123 |  |  | held |
| `leases` | 313771 | a1f14f2 | 116 to 120 | 14,493 | 1.3 s | held |
| `many` | 408412 | bacf33d | 208 to 169 | 10,965 | 0.8 s | held |
| `many` | 763337 | 42b3166 | 263 to 182 | 6,549 | 2.2 s | held |
| `many` | 913550 | 3278e6c | 106 to 101 | 13,686 | 0.8 s | held |
| `many` | 350017 | 941d99b | 124 to 94 | 17,576 | 1.1 s | held |
| `retention` | 931506 | bacf33d | 194 to 128 | 15,586 | 0.8 s | held |
| `retention` | 912192 | 792cf62 | 215 to 116 | 14,532 | 0.5 s | held |
| `retention` | 127287 | 3278e6c | 96 to 115 | 15,405 | 0.9 s | held |
| `retention` | 374922 | 941d99b | 105 to 124 | 15,838 | 0.7 s | held |
| `three` | 918150 | 792cf62 | 182 to 101 | 15,367 | 2.0 s | held |
| `voters` | 987174 | bacf33d | 220 to 194 | 14,048 | 1.0 s | held |
| `voters` | 890387 | 42b3166 | 259 to 215 | 7,876 | 2.1 s | held |
| `voters` | 181508 | 441e448 | 120 to 96 | 16,927 | 1.5 s | held |
| `wiped` | 977444 | bacf33d | 110 to 208 | 12,680 | 0.7 s | held |
| `wiped` | 339079 | a1f14f2 | 116 to 122 | 18,112 | 1.2 s | held |
| `wiped` | 612015 | c890726 | 101 to 61 | 24,371 | 0.2 s | held |

## Mounts

Each run has one minute of faults.

| recorder | seed | commit | load | calls | result |
| --- | --- | --- | --- | ---: | --- |
| present | 373866 | 441e448 | 129 to 96 | 13,784 | **patience: 1 rewrite failed** |
| first | 113593 | 441e448 | 122 to 106 | 13,716 | **patience: 3 rewrites failed**, and 4 calls for a lost lock |
| first | 257302 | 3278e6c | 96 to 92 | 11,764 | **patience: 1 rewrite failed**, and 3 calls for a lost lock |
| first | 174139 | c890726 | 115 to 64 | 14,659 | **patience: 2 rewrites failed**, and 22 calls for a lost lock |
| present | 473808 | c890726 | 92 to 58 | 14,861 | **patience: 2 rewrites failed** |
| present | 448134 | 5a33bd3 | 64 to 56 | 13,551 | **patience: 1 rewrite failed** |
| present | 408880 | 5a33bd3 | 58 to 46 | 13,143 | **patience: 2 rewrites failed** |
| present | 213602 | f1d9e6f | 53 to 105 | 14,182 | **patience: 3 rewrites failed** |
| present | 982289 | f1d9e6f | 46 to 105 | 11,029 | **patience: 1 rewrite failed** |
| present | 983761 | 941d99b | 123 to 108 | 13,966 | **a change that had failed was read** |
| present | 274661 | 941d99b | 105 to 124 | 14,245 | **patience: 6 rewrites failed** |
| first | 349438 | 941d99b | 124 to 123 | 17,816 | **patience: 3 rewrites failed**, and 7 calls for a lost lock |
| first | 824418 | f2fbe5d | 66 to 80 | 14,876 | **patience: 10 rewrites failed**, and 12 calls for a lost lock |
| first | 671634 | f2fbe5d | 66 to 79 | 14,317 | **patience: 3 rewrites failed**, and 2 calls for a lost lock |
| present | 952056 | f2fbe5d | 66 to 72 | 14,985 | **patience: 3 rewrites failed** |
| first | 978862 | bacf33d | 110 to 207 | 7,489 | patience: 4 calls, all for a lost lock |
| first | 637048 | bacf33d | 207 to 174 | 11,686 | patience: 37 calls, all for a lost lock |
| first | 106559 | bacf33d | 169 to 107 | 14,014 | patience: 260 calls, all for a lost lock |
| first | 430737 | a3bec3d | 107 to 263 | 13,276 | patience: 127 calls, all for a lost lock |
| first | 461899 | 42b3166 | 265 to 160 | 8,815 | patience: 34 calls, all for a lost lock |
| first | 856204 | 792cf62 | 160 to 116 | 11,840 | patience: 61 calls, all for a lost lock |
| first | 258851 | a1f14f2 | 101 to 129 | 11,744 | patience: 65 calls, all for a lost lock |
| present | 715648 | bacf33d | 110 to 220 | 6,570 | held |
| present | 133866 | 5a33bd3 | 61 to 53 | 11,793 | held |

The present recorder's new excuse was read too. It wants the mount's own log to tell of the loss during the call, so it trusts the mount that a lock was lost.
The words that it looks for would also match a lost lease. It has no excuse for `ESTALE`.

## What was not driven

The profiles for power, damage, full disks, crowds, floods, commands and recovery were not run. No recorder drives `node rebuild`, a change of root keys, a stolen key, an upgrade, S3, `umount`,
`RWF_APPEND` or a bind mount. Nor does one demand that a killed `--writeback` mount loses nothing: a prefix is enough. So the recorders passed while the [known bugs](../../docs/known-issues.md) of the mount stood.

## The list

[The list](../../internal/lab/promises/LIST.md) has 31 new promises. Two old ones are replaced by root keys. Several bugs of ee36c88 are now documented as limits, which does not make their promises true:
the results of that time called those "limited", and not "held".
The tests in the rows that are new or have changed were run once, at 42b3166 or later, and passed. Each test that was expected to fail showed its bug.

## What the redesigns cost at the peak

`dev load --generate peak --duration 20s`, with default settings and a new seed for each run, in turn on one otherwise idle machine of 32 cores. Nothing failed, was wrong or lost, or raised an alarm.

| | p99 of reads, ms | p99 of saves, ms | CPU for an operation, clients and nodes, µs | overhead for an operation, bytes |
| --- | --- | --- | --- | --- |
| ee36c88 | 459, 460, 426 | 493, 509, 488 | 482, 473, 471 | 3,616, 3,723, 3,701 |
| 6fdba02 | 494, 522, 583 | 567, 579, 654 | 478, 475, 473 | 3,861, 4,088, 3,783 |

So the median run's p99 is 14% worse, with the same CPU and 4% more bytes. The cause was not looked for. The larger handshake of ML-KEM and the nodes' background count are guesses.
On a mount 30 ms away, `ls -l` of 60 files took 29 s in one run on a busy machine, where ee36c88 took 21: `stat` now makes one more read.

The log's simulation passed a million more schedules, seeds 7,000,000 to 7,999,999, at f1d9e6f. pjdfstest, fsx and fsstress passed by default and with `--writeback` at 917631d, before the fix of `fsync`.
