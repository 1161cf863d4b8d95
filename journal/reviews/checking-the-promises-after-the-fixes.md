# Checking the promises after the fixes

There were eight checks. [The last](#the-last-check-at-e1a6f26) found a comparison that gave up too soon, and [the seventh](#the-seventh-check-at-9962793) a torn append and a panic. [The fifth](#the-fifth-check-at-cec7ac7) **found a wrong answer** on a mount. [The fourth](#the-fourth-check-from-6c8c8ef-on) gave [each promise its result](../../internal/lab/promises/LIST.md). [The second](#the-second-check-from-d5641d4-on) drove recovery too, and **found lost data** there. What follows is the first.

The [two recorders](../../internal/lab/promises/README.md) were run in every profile, on new random seeds, while the last fixes were
landing. So the runs are of several commits, and none is of the final one. **No run found lost data, a wrong answer, a false alarm
or a hidden fork.** They found four lesser bugs, each of which has had a fix since, and the one limit of the design.

The machine has 32 cores and was badly overloaded. Most runs made 5,000 to 15,000 saves, where those of 17496af made about 35,000,
so they are weaker evidence. The clusters' folders were in memory. Numbers of promises are those of [the list](../../internal/lab/promises/LIST.md).

## What was broken

1. **An open file that is moved far away could not be saved** (145). Another machine moved a log out of a folder that has 3,000 empty directories
   near it. `fsync` and `close` then failed with `ESTALE`, after up to 30 s, in a tree of a few thousand entries. The documents said that 50,000
   are searched, but the mount's `search` counted 20 more for each directory, and so gave up after about 2,400 directories.
   At 17496af the same appends vanished in silence. [Fixed](../bugs/a-moved-file-was-not-found-in-a-small-tree.md) in cc70d6f.
2. **A copied home's save in a protected directory failed as "not saved"**, and its later saves with it (17, 52). The other copy had used the
   counter of a move in the queue for turns, and `moveInQueue` took that for a void by the servers. The queue was itself a fix.
   Four runs showed it. Fixed in 19b7232.
3. **A wiped node said that it was ready while it was 7,900 entries behind**, or about 55 s (43). It compared itself only with the log as
   of its start, as at 17496af. Changed in e4ab349; the profiles do not judge this, and it was seen in the node's metrics. That node also took 65 s
   to become ready (31), since at a load of 280 it applied the log only about 1.4 times as fast as that grew.
4. **A `flock` that waits failed with `EIO`** (147). The leader was killed while the lock was being granted, and the mount finished nothing for 2.8 s.
   Another machine took the lock meanwhile. The mount reported the loss of a lock that the program never had, and should have asked again
   (`acquire` in `internal/access/mount/lock.go`). Seen once, and the cause is from the record and the code. [Fixed](../bugs/a-lock-was-lost-before-it-was-granted.md) in cc70d6f.
5. **With one of three nodes down, a crash of another stops the cluster** (27, 29), as the design has it.

## The recorders as they were before the additions

Load is the one-minute average at the start and at the end. A stall is the longest time with a majority and no save.

| commit | profile | seed | load | saves | stall, s | result |
| --- | --- | ---: | --- | ---: | ---: | --- |
| 37be1a2 | `retention` | 500896 | 166, 194 | 15,224 | 3.4 | **`no-needless-void` 15**: finding 2 |
| 37be1a2 | `three` | 106363 | 158, 308 | 11,951 | 0.8 | **`no-needless-void` 15**: finding 2 |
| 59dbf7b | mounts | 637000 | 290, 226 | | | **patience 1**: finding 4 |
| be3e53a | `one-down` | 176600 | 342, 214 | 4,337 | 16.6 | **`progress` 6**: finding 5 |
| 32e2bf9 | mounts | 343089 | 30, 114 | | | held |
| 37be1a2 | mounts | 44818 | 308, 212 | | | held |
| 049ff3c | mounts | 866505 | 95, 91 | | | held |
| 32e2bf9 | `hostile`, the first 12 attacks | 825515 | 30, 112 | | | held, 24 trials |
| 3841bad | `hostile`, the other 15 | 297449 | 159, 139 | | | held, 32 trials |
| 59dbf7b | `five` | 1027915 | 114, 290 | 5,541 | 3.5 | held |
| 049ff3c | `five` | 263785 | 106, 95 | 20,644 | 0.5 | held |
| 59dbf7b | `wiped` | 885984 | 112, 281 | 5,162 | 1.0 | held |
| 59dbf7b | `voters` | 993402 | 281, 166 | 10,395 | 1.0 | held |
| ac70728 | `voters-told` | 473126 | 212, 342 | 12,403 | 0.9 | held |
| 37be1a2 | `leases` | 740230 | 226, 158 | 12,815 | 1.0 | held |
| 37be1a2 | `many` | 16742 | 194, 251 | 6,023 | 3.3 | held |
| 37be1a2 | `crowd` | 1015392 | 251, 316 | 30,068 | 1.7 | held |
| 2b98db5 | `flood` | 497074 | 214, 96 | 10,191 | 2.3 | held |
| be3e53a | `slow-link` | 696019 | 342, 159 | 14,539 | 1.1 | held |
| 8c1095e | `retention`, after the fix of finding 2 | 500896 | 69, 173 | 7,345 | 1.5 | held |
| 8c1095e | `three`, after that fix | 106363 | 69, 184 | 5,544 | 1.9 | held |
| b178832 | mounts, after the fix of finding 4 | 637000 | 82, 65 | | | held |

## The additions

Each was run against 17496af too. The load was between 60 and 530.

| addition | at 17496af, with the seed | since the fixes |
| --- | --- | --- |
| mounts: `moved` | 252936: 65 of 86 files lack what was saved, and 14 calls failed | 59dbf7b, 433512: **patience 6**; 9919eec, 865321, with all workloads: **patience 5**. All are finding 1. After its fix, b178832, 865321: held |
| mounts: `synced` | the same run: 95 appends out of order or lost, and 152 stale reads | held in all three |
| mounts: `markers` | the same run: 308 of 308 not saved | held in all three |
| mounts: `mapped` | the same run: 10 holders overlap, and 2 changes are lost | held in all three |
| mounts: `stopped` | the same run: 20 of 20 mapped writes lost | held in all three |
| `commands`: `put-trees`, `restore` | 200712: `trees` 3, `access` 2 | 37be1a2, 669992: **`no-needless-void` 14**, finding 2 |
| `commands`: `revoke` | **does not fail**: 200712, 167817 | `revoked` held in that run |
| `growth` | 622152: 2,335 false alarms | 37be1a2, 736648: **`no-needless-void` 4**, finding 2 |
| `new-disks`, first form | 712424: a stall of 13.9 s, and no loss | 37be1a2, 569544: **`recovery` 1**, finding 3 |
| `new-disks` | 1040489: 128 files lost | 4cc8e9b, 797033: held |
| `owners` | 433256: 10 files lost | ac70728, 745896: held |
| `silent` | 788680: `durable` 43 | abb6e99, 470409: held |
| `full` | 760968: reads and amendments stop | ac70728, 639752: held, once the rule was corrected |

- The first form of `new-disks` saved 300 MB under the full load. A node then needed longer for the log than for its blocks, so the old loss did not show.
  It now saves 770 MB under a tenth of the load. That form would not have shown finding 3.
- `full` at first counted "not saved: no space left" as needless, 10,360 times, though promise 17 allows it. Both records were judged again
  with that corrected: the old commit still fails.
- The old bugs of revocation need a client that ignores its own revocation, and the recorder uses the honest one. With a `Revoke` that
  does nothing planted in 17496af, `revoked` fails for both devices (seed 550127).

Three more runs never began, because Go's build cache was trimmed under them: `flood` 187325, mounts 97737 and `silent` 821000. Two were stopped
before their end to spare the machine: `silent` 789960 and, at 17496af, `new-disks` 569736.

## What the first check did not drive

- Recovery after a fork (`resume`, `recover`), backups and their restore, and S3.
- Full homes, damaged, slow or hung disks, loss of power, and wrong clocks.
- Hostile users, stolen keys, and hostile servers under a mount.
- In a mount: open files that are removed or hard-linked, rules and modes, and large files.
- In `owners`, `silent` and `full`, progress is not judged while the fault lasts. Nothing judges how far behind a ready node is.
- Neither recorder was part of `.ci/run`.

## Later runs, at 92dacb3

The unchanged recorders held in `hostile` (seed 719830), `five` (725936) and `three` (710716), and for mounts (seed 1, which is not a new one). There were no other runs of that commit.

## The second check, from d5641d4 on

Fixes were still landing, so these runs too are of several commits, and none is of the final one. Every seed was new and random. The clusters' folders were in memory.

### What was broken

The new `recovery` profile failed in each of its three runs. It found six bugs, and the first three lose an acknowledged save from the tree. Each also shows in a short script with no faults, so load is not the cause.
Each has its own entry, which says whether it is still open.

1. [`--save-again` repeats a rename as a write](../bugs/save-again-wrote-through-links-that-were-gone.md), which overwrites a linked file, and exits with 0 (93).
2. [It writes through a link whose removal it has left](../bugs/save-again-wrote-through-links-that-were-gone.md) (93).
3. [It overwrites the copy of what was written through a link](../bugs/save-again-overwrote-a-write-through-a-link.md) (93).
4. [A second restore gave no alarm](../bugs/a-second-restore-gave-no-alarm.md) (88).
5. [After two restores it takes unchanged files for changed](../bugs/save-again-took-files-for-changed-after-two-restores.md).
6. [It took a rename of a file onto itself for somebody else's change](../bugs/save-again-took-its-own-rename-for-anothers.md). Fixed in a09be8e.

| commit | seed | load | violations |
| --- | ---: | --- | --- |
| d5641d4 | 186176 | 256, 147 | `no-rollback` 8: bug 4. `saved-again` 2: bug 6, and one mistake of the recorder |
| 5b8bfd0 | 997761 | 125, 76 | `no-rollback` 24: bug 4. `saved-again` 3: bugs 3 and 5 |
| a657808 | 797926 | 90, 64 | `saved-again` 6: bugs 1, 2, 3 and 5 |

The recorder at first demanded that a save be repeated whose caller had given up waiting, which the documents rule out. It now demands the very same names only of an author who never gave up.
Each run found a new bug, so more runs are likely to find more.

### The recorders as they were before the additions

Of 31 runs only `one-down` failed: with a node down, each crash of another stopped all saves until the first was back, 15 to 16 s later.
Three runs each of `five`, `wiped`, `many`, `voters`, `retention` and `hostile` were planned, and ten of mounts. There was time only for these.
A run of `hostile` had four minutes.

| commit | profile | seed | load | saves | stall, s | result |
| --- | --- | ---: | --- | ---: | ---: | --- |
| b422c65 | `one-down` | 481401 | 76, 37 | 8,686 | 16.1 | **`progress` 7**, by design |
| 13ac31d | `crowd` | 651503 | 270, 125 | 45,633 | 1.5 | held |
| d5641d4 | `five` | 169731 | 117, 223 | 17,576 | 0.4 | held |
| 2c2ebc4 | `five` | 509327 | 37, 74 | 38,640 | 1.5 | held |
| 34f4d20 | `five` | 521634 | 52, 58 | 30,445 | 0.5 | held |
| 09309e9 | `flood` | 681069 | 263, 101 | 14,955 | 0.7 | held |
| 403e797 | `hostile` | 893429 | 124, 182 |  |  | held, 104 trials |
| a0eae4b | `hostile` | 436835 | 60, 52 |  |  | held, 114 trials |
| eaf24d9 | `leases` | 403918 | 114, 215 | 16,027 | 1.2 | held |
| d5641d4 | `many` | 366343 | 141, 185 | 32,341 | 1.9 | held |
| a657808 | `many` | 100571 | 80, 88 | 30,562 | 0.7 | held |
| ca1f9d5 | `many` | 307340 | 43, 42 | 28,510 | 0.7 | held |
| d5641d4 | mounts | 612103 | 117, 256 |  |  | held |
| 403e797 | mounts | 105329 | 130, 210 |  |  | held |
| 5b616f9 | mounts | 110969 | 39, 41 |  |  | held |
| 7b71423 | mounts | 413314 | 74, 80 |  |  | held |
| a0eae4b | mounts | 568660 | 88, 60 |  |  | held |
| 34f4d20 | mounts | 741411 | 64, 48 |  |  | held |
| 4d5c27d | mounts | 796336 | 58, 45 |  |  | held |
| f82a29c | mounts | 27760 | 42, 83 |  |  | held |
| e4bedc2 | `retention` | 169599 | 66, 124 | 31,787 | 0.4 | held |
| a0eae4b | `retention` | 371098 | 64, 54 | 30,581 | 0.5 | held |
| b120f5d | `slow-link` | 187742 | 101, 39 | 29,088 | 0.8 | held |
| a0961e1 | `three` | 363624 | 182, 114 | 19,839 | 0.6 | held |
| e4bedc2 | `voters` | 33508 | 72, 112 | 25,711 | 0.8 | held |
| a0eae4b | `voters` | 880829 | 64, 64 | 30,694 | 0.6 | held |
| 27043c9 | `voters` | 636551 | 45, 85 | 31,597 | 0.4 | held |
| daf7280 | `voters-told` | 805733 | 215, 270 | 24,047 | 0.5 | held |
| d5641d4 | `wiped` | 147612 | 147, 139 | 65,870 | 0.5 | held |
| 2c2ebc4 | `wiped` | 465933 | 41, 90 | 60,090 | 0.2 | held |
| 34f4d20 | `wiped` | 1035490 | 48, 43 | 55,686 | 0.2 | held |

### The other additions

| addition | at 17496af, with the seed | since the fixes |
| --- | --- | --- |
| `recovery` | 354397: a file was lost after a fork, a backup lost all its blocks, and a restore was silent about damage. `theirs-stays` **does not fail** | see above; `backup`, `recovered` and `theirs-stays` held in all three |
| `malice` | 878154: 20 of 35 demands failed | 291599: held |
| mounts: `full-home` | 543150: 14 of 14 appends and 6 of 18 renames were wrong | 521331, and with all workloads 884951: held |
| mounts: `unlinked` | 385359: 10 of 44 logs that were rotated lost a line. Its other three cases **do not fail**, nor did its first form (543150) | the same two runs: held |
| `busy-disks` | not run: it is the first form of `new-disks` | 396521: held |

The runs since the fixes were of commits between d5641d4 and 09309e9, at loads of 94 to 263. `owners`, `silent`, `growth`, `new-disks`, `full` and `commands` were not run again.

### The short runs in CI

The two scenarios passed in all nine of their runs, at loads of 54 to 223: on four cores, on two, on one, and on one beside eight busy loops. The longest took 86 s.
That is too few to rule out a rare failure. Only the last two of the mounts' five runs were of its final form.
With a planted bug each fails: an unanswered update that is made again gave 37 violations, and a `--stale` view that misses its own update 34.
The first form of the mounts' scenario missed that bug, since a mount keeps no view while its device is busy saving. So **a run of all workloads may say little about `--stale`**: run `-only registers,order` too.
One more run, of the new client against the nodes of 17496af, was a mistake and could not be set up.

### A second reading of three changes to tests

- **`full`** allows "not saved" while disks are full, as promise 17 does, and in no other profile. It is as strict as the promise. It does not ask why such a save failed, so it would miss another cause in those 30 s.
- **`new-disks`** was **not** as strict as its first form. That form had failed `recovery`, and the second has a tenth of the load. The first is back, as `busy-disks`.
- **`wiped-founder-never-rejoins`** in a network namespace (d5641d4) has the same steps, limits and verdicts.

## More runs of `recovery`

Two ran at a time, each with a new random seed. "all" is the whole profile for two minutes. "short" is `-only fork,restore -time 60s`. The fixes of `--save-again` are in 53e1bef and d5fbf62.

| commit | run | seed | load | result |
| --- | --- | ---: | --- | --- |
| a7aef9e | short | 70484 | 18, 25 | held |
| a7aef9e | all | 969783 | 18, 45 | **`saved-again` 3**: bug 5 |
| a7aef9e | short | 770822 | 25, 42 | held |
| a7aef9e | short | 296495 | 41, 44 | held |
| a7aef9e | all | 726968 | 45, 65 | **`saved-again` 1**: bug 5 |
| a7aef9e | short | 299784 | 44, 74 | held |
| a7aef9e | short | 154883 | 74, 46 | held |
| a7aef9e | all | 999012 | 65, 46 | held |
| 5f761f4 | short | 435150 | 46, 55 | held |
| 5f761f4 | short | 915071 | 55, 77 | held |
| 5f761f4 | all | 1026128 | 46, 72 | **`saved-again` 4**: bug 5 |
| 5f761f4 | short | 258506 | 76, 56 | held |
| 5f761f4 | short | 128924 | 56, 54 | held |
| 5f761f4 | all | 270262 | 72, 65 | **`saved-again` 6**: bug 5 |
| 1d46a1b | short | 447062 | 54, 98 | held |
| 1aa7c60 | short | 202140 | 98, 95 | held |
| 1d46a1b | all | 461339 | 65, 96 | **`saved-again` 1**: bug 5 |
| 1aa7c60 | short | 813246 | 95, 83 | held |
| 1aa7c60 | short | 1035212 | 83, 63 | held |
| 1aa7c60 | all | 639685 | 96, 62 | **`saved-again` 3**: bug 5 |
| 1aa7c60 | short | 869875 | 63, 65 | held |
| 1aa7c60 | all | 1036172 | 62, 66 | **`saved-again` 10**: bug 5 |
| 1aa7c60 | short | 189046 | 65, 66 | **`saved-again` 1**: [a write through a link was lost](../bugs/save-again-wrote-through-links-that-the-device-never-had.md) |
| 53e1bef | short | 586253 | 66, 36 | held |
| 53e1bef | all | 334667 | 66, 37 | held |
| 53e1bef | short | 809908 | 36, 36 | held |
| 53e1bef | all | 384253 | 37, 101 | held |
| 53e1bef | short | 532947 | 36, 100 | **`backup` 5**: [the backup gave up](../bugs/a-backup-gave-up-during-an-election.md), and the run could not go on |
| a9dd103 | short | 901936 | 100, 75 | held |
| 53e1bef | all | 946613 | 101, 54 | held |
| d5fbf62 | short | 763086 | 75, 52 | held |
| f4536d3 | short | 983375 | 37, 47 | held |
| f4536d3 | all, 80 s | 459463 | 37, 44 | held |

## The third check, from a7aef9e on

The log, the mount's appends and locks, notes, keys and the order of dialling had changed since the second check. **No rule was broken in any of these 26 runs**, and none was left out or repeated.
Every seed was new and random, and the clusters' folders were in memory. Fixes were still landing, so the runs are of several commits. One run of a profile says little about a rare fault.
The runs down to the second of `hostile` used the recorders as they were before the additions. `one-down` and `voters-told` were not run, and `recovery` has [its own runs](#more-runs-of-recovery), some of which failed.

| commit | profile | seed | load | saves | stall, s | result |
| --- | --- | ---: | --- | ---: | ---: | --- |
| a7aef9e | mounts | 792422 | 18, 45 |  |  | held |
| a7aef9e | `hostile`, the first 20 attacks | 231833 | 18, 37 |  |  | held, 40 trials |
| a7aef9e | `retention` | 913065 | 45, 66 | 32,353 | 0.4 | held |
| a7aef9e | `five` | 279102 | 37, 47 | 28,482 | 1.0 | held |
| a7aef9e | mounts | 43413 | 66, 57 |  |  | held |
| 5f761f4 | `voters` | 194557 | 47, 62 | 28,969 | 0.2 | held |
| 5f761f4 | `wiped` | 729857 | 57, 54 | 66,617 | 0.3 | held |
| 1d46a1b | mounts | 857050 | 54, 88 |  |  | held |
| 5f761f4 | `many` | 195519 | 62, 75 | 46,856 | 1.2 | held |
| 1aa7c60 | `leases` | 540132 | 88, 61 | 22,505 | 0.6 | held |
| 1aa7c60 | `three` | 647868 | 75, 43 | 33,315 | 1.2 | held |
| 1aa7c60 | `flood` | 526853 | 61, 33 | 23,581 | 0.5 | held |
| 53e1bef | mounts | 929572 | 43, 43 |  |  | held |
| 53e1bef | `slow-link` | 186108 | 33, 60 | 19,340 | 1.2 | held |
| 53e1bef | `crowd` | 273288 | 43, 50 | 54,646 | 1.0 | held |
| d5fbf62 | `hostile`, the other 7 attacks | 95280 | 60, 46 |  |  | held, 15 trials |
| d5fbf62 | `owners` | 854599 | 50, 39 | 18,354 | 0.1 | held |
| f4536d3 | `growth` | 853893 | 39, 52 | 10,636 | 0.1 | held |
| f4536d3 | `silent` | 610985 | 46, 52 | 21,443 | 0.1 | held |
| f4536d3 | `busy-disks` | 319646 | 52, 36 | 9,229 | 0.1 | held |
| f4536d3 | `new-disks` | 874568 | 52, 34 | 1,890 | 0.3 | held |
| 3659941 | `full` | 968165 | 36, 29 | 4,377 | 0.0 | held |
| 3659941 | `malice` | 548631 | 29, 19 | 7,385 | 0.1 | held |
| 3659941 | `commands` | 412290 | 34, 18 | 16,603 | 0.6 | held |
| 3659941 | mounts, `-only registers,order` | 136206 | 16, 20 |  |  | held |
| 3659941 | mounts, with the added workloads | 639470 | 16, 11 |  |  | held |

**One doubt remained (31).** After a node got an empty disk, the recorder waited 157 s in `many` and 76 s in `three` for it to be ready and for its blocks to be copied. The second check had such waits too, of up to 154 s.
The documents speak of a minute, but `recovery` allows five while a node gains on the log. It was [a bug, and is fixed](../bugs/a-replaying-node-barely-gained-on-the-log.md).

### A second reading of two changes to the recorder

- **`decided`** is as strict as before in a long run: a search that gives up still fails it. With `-safety`, as in CI, the rest of that board goes unjudged, and the run says "HELD".
  With the search's limit set to 1, the record of `growth` failed `decided` 11 times. With `-safety` it held, with 4,081 of its 45,451 calls judged. No earlier test was weakened, since the short runs came with that change.
  No search gave up in the runs above.
- **`saved-again`** was relaxed for a good reason, since the documents say that a device's record lacks a save whose answer never came. But it was relaxed **too far**: one such save excused every name of its author.
  In the records of seeds 997761 and 797926 that hid two violations. Each was an acknowledged save that came back as `NAME.cut-off` after two restores, which is bug 5 of the second check.
  Since a80072a only the names that hold the text of the save that was given up are excused. That catches the first of the two. The second was of that very text, and would still be excused.

## The fourth check, from 6c8c8ef on

Both recorders ran in every profile as they were before the additions, and then in every added one. Of these 30 runs, three broke a rule and one could not go on. None was left out or repeated.
Every seed was new and random, and the clusters' folders were in memory. Fixes were still landing, so the runs are of several commits. Most ran at a load of 100 to 290 on 32 cores, and many made half the usual saves or fewer. The last three ran under `nice`.

1. **A write that had failed was read back** (12, 149, 150). After a lost lock, the kernel kept the refused bytes, and the next holder on that mount built on them. It showed every time in a small reproduction. [Fixed](../bugs/a-refused-write-was-read-back.md) in 16e4cfe.
2. **After one lost lease, no `git push` on a `--writeback` mount succeeded again** (31). Removals and renames fail until an `fsync` has reported the loss, and the program that it concerned had ended. This is a known issue now.
3. **Under `--stale`, opening a hard-linked file failed with `ESTALE`** (17). [It is fixed](../bugs/a-stale-open-of-a-linked-file-fails.md).
4. **With one of three nodes down, a crash of another stops the cluster** (27, 29), as before.

Reading the documents against the list found one more: inode numbers change when a directory's protection is removed (155). That is a known issue now too.
Stalls of 3 to 6.4 s came only at loads over 100. They are within the rule's 10 s, and were not looked into.

| commit | recorder | profile | seed | load | saves | stall, s | result |
| --- | --- | --- | ---: | --- | ---: | ---: | --- |
| 6c8c8ef | as at first | `hostile` | 481233 | 175, 289 |  |  | **could not go on** after 21 trials, which held: at that load nothing had been saved in time for an attack |
| 6c8c8ef | as at first | mounts | 176484 | 175, 142 |  |  | **"a change that has failed is never read" 2, progress 1**: findings 1 and 2 |
| 16e4cfe | as at first | `one-down` | 591684 | 105, 77 | 8,010 | 16.5 | **`progress` 7**: finding 4 |
| 16e4cfe | extended | mounts | 580195 | 86, 113 |  |  | **patience 1**: finding 3 |
| 6c8c8ef | as at first | `five` | 727861 | 175, 260 | 6,510 | 5.4 | held |
| fc2325a | as at first | `leases` | 168630 | 289, 102 | 18,725 | 0.7 | held |
| fc2325a | as at first | `retention` | 560026 | 142, 222 | 19,464 | 0.5 | held |
| fc2325a | as at first | `three` | 552951 | 260, 261 | 21,964 | 0.9 | held |
| fc2325a | as at first | `voters` | 632432 | 102, 209 | 15,195 | 3.2 | held |
| fc2325a | as at first | mounts | 847240 | 222, 248 |  |  | held |
| fa7811b | as at first | `hostile`, the other 17 attacks | 869399 | 269, 245 |  |  | held, 38 trials |
| fa7811b | as at first | `many` | 724270 | 209, 232 | 6,291 | 1.6 | held |
| fa7811b | as at first | `wiped` | 48560 | 248, 239 | 19,441 | 4.5 | held |
| fa7811b | as at first | `slow-link` | 336825 | 232, 205 | 10,331 | 6.4 | held |
| fa7811b | as at first | `flood` | 440855 | 245, 191 | 8,416 | 2.5 | held |
| fa7811b | as at first | `voters-told` | 600449 | 191, 105 | 17,432 | 0.7 | held |
| fa7811b | as at first | `crowd` | 957195 | 239, 99 | 37,850 | 1.1 | held |
| fa7811b | as at first | mounts | 413520 | 205, 86 |  |  | held |
| 16e4cfe | extended | `recovery` | 185833 | 99, 49 |  |  | held |
| ecf898b | extended | `owners` | 349058 | 49, 124 | 9,805 | 0.2 | held |
| ecf898b | extended | `silent` | 589762 | 77, 107 | 9,668 | 0.2 | held |
| ecf898b | extended | `growth` | 893981 | 124, 111 | 25,250 | 0.1 | held |
| ecf898b | extended | `new-disks` | 638921 | 113, 114 | 4,800 | 0.3 | held |
| ecf898b | extended | `busy-disks` | 184704 | 107, 82 | 32,272 | 0.1 | held |
| 37b9012 | extended | `full` | 164936 | 111, 54 | 9,250 | 0.1 | held |
| caf2fa2 | extended | `commands` | 604888 | 114, 41 | 28,051 | 0.6 | held |
| cf8ba6a | extended | `malice` | 882618 | 82, 24 | 33,796 | 0.6 | held |
| 953fdcc | as at first | mounts | 775678 | 24, 38 |  |  | held |
| 212fca7 | extended | mounts | 192512 | 38, 41 |  |  | held |
| 212fca7 | extended | `holders` | 278759 | 41, 16 | 34,075 | 0.1 | held |

### Two more additions

Random faults had missed three planted bugs. The profile `holders` aims at each, and the workload `overtaken` at [changes on a stale view](../bugs/a-stale-view-led-changes-to-the-wrong-file.md). Neither is part of the short runs in CI.

| addition | run against | seed | result |
| --- | --- | ---: | --- |
| `holders` | fc2325a with a lock that outlives its term, updates that are not fenced, and a void under a lease that is final | 373225 | `locks` and `fencing` each failed in 4 of 4 takeovers. The void was **missed** in 8 tries, and the writer now reads just before the cut |
| `holders`, `-only late-save` | fc2325a with that void alone | 719786 | `no-needless-void` failed in 2 of 5 tries |
| `holders` | fa7811b | 500525 | held |
| `overtaken` | 17496af, with no faults | 603489 | six of its nine cases failed every time. Writing in place, appending and `chmod` **do not fail** there |
| `overtaken` | fc2325a | 979863 | held |

### One more run, and what it found

A later run of the mounts' recorder, with `-time 60s -only registers,order,overtaken -seed 77123`, broke **patience** twice. Under `--stale`, two calls got `ENOENT` for a file that another machine had just made anew.
For the open for writing, the mount was wrong (17). For the rename, the workload demanded what is not promised, and four of its cases were replaced.
[Both are described here](../bugs/a-stale-view-hid-a-file-from-a-writer.md), with the part that is still open.

| run against | seed | result |
| --- | ---: | --- |
| the fix, with the new workload | 77123 | held, in 23,231 calls. A seed does not repeat the timing, so the fix rests on its tests |
| 17496af, the new `overtaken` alone, with no faults | 603489 | the same six cases failed every time as with the old workload |

### Promises that nothing checked

Four have new tests: 84, 114, 121 and 129. Tried by hand at fc2325a or near it were the other administrative commands (121), the bounds of 143, 144, 151 and 152, and that a backup holds no key (113). All held.
`rule remove` changes nothing when it is repeated, but exits with 1. `TestMemoryWhileWalking` (157) ran with `-full` at fa7811b, and measured 422 MB at most.

## The fifth check, at cec7ac7

Both recorders ran in every profile, and then with three additions: the profiles `power` and `damage`, and the workload `large`. Every seed was new and random, and no run was left out or repeated.
The clusters' folders were on a disk, and the machine was badly overloaded. A run has two minutes of faults unless its row says otherwise. Findings 1 to 3 were open at this commit.

1. **After taking a lock, a program read zeros that nobody had written** (4, 97, 142, 149). No fault is needed. It had the file open while the holder before it made that shorter, and then read 1,048,576 bytes where 918,323 were saved.
   A short script showed that in 17 of 120 tries, and in none of 60 with an `fstat` after the lock. If the file has grown instead, `sendfile` stops at the old end, and a mapping gives SIGBUS beyond it, every time.
   `showNewest` has the kernel drop the pages and attributes, but the kernel keeps the old size until a call asks for it. A short read usually corrects that. It probably does not when two requests to read ahead are answered out of order.
2. **One failed creation of a ledger's file ends a node with a panic** (32), which names neither the file nor the error. `patientDisk` hands `EIO` on to Pebble, which cannot survive it. Nothing was lost. A script showed it three times in three.
3. **Under `--writeback`, a file could not be created in a directory that had just been made** (17). The mount was paused and lost its lease, and with it the deferred `mkdir`. The documents allow that, and the next `fsync` reported it.
   But the call failed with `ENOENT`, where the recorder allows only `EIO`. A script showed it three times in three. The rule was left as it is.
4. **With one of three nodes down, a crash of another stops the cluster** (27, 29), as before.

No run of this commit lost a confirmed save, raised a false alarm or hid a fork.

| recorder | profile | seed | load | saves | stall, s | result |
| --- | --- | ---: | --- | ---: | ---: | --- |
| as at first | `crowd` | 3427509 | 272, 190 | 44,431 | 2.4 | held |
| as at first | `five` | 4075859 | 1, 114 | 27,523 | 2.1 | held |
| as at first | `five` | 5427683 | 167, 154 | 15,726 | 0.8 | held |
| as at first | `five` | 9551718 | 154, 164 | 16,052 | 2.4 | held |
| as at first | `flood` | 1151298 | 208, 199 | 8,777 | 0.9 | held |
| as at first | `hostile` | 3863150 | 209, 100 |  |  | held, 25 trials |
| as at first | `hostile` | 5446996 | 162, 144 |  |  | held, 24 trials |
| as at first | `hostile` | 4304805 | 120, 144 |  |  | held, 25 trials |
| as at first | `leases` | 4674173 | 252, 272 | 17,078 | 0.8 | held |
| as at first | `many` | 4799979 | 111, 209 | 15,718 | 0.6 | held |
| as at first | `many` | 9898925 | 154, 135 | 17,640 | 0.6 | held |
| as at first | `many` | 7614538 | 145, 120 | 17,887 | 0.8 | held |
| as at first | `one-down` | 7317281 | 190, 167 | 5,632 | 16.7 | **`progress` 7**: finding 4 |
| as at first | `retention` | 6485379 | 226, 100 | 20,115 | 0.6 | held |
| as at first | `retention` | 7238822 | 135, 154 | 14,338 | 0.8 | held |
| as at first | `retention` | 8598594 | 155, 214 | 19,183 | 0.5 | held |
| as at first | `slow-link` | 7049488 | 199, 203 | 13,307 | 1.2 | held |
| as at first | `three` | 9579317 | 209, 246 | 15,631 | 1.1 | held |
| as at first | `voters-told` | 8836160 | 246, 208 | 15,279 | 1.8 | held |
| as at first | `voters` | 3883868 | 114, 226 | 16,737 | 1.0 | held |
| as at first | `voters` | 1199813 | 155, 162 | 19,439 | 0.9 | held |
| as at first | `voters` | 7505804 | 164, 161 | 19,313 | 1.3 | held |
| as at first | `wiped` | 7050778 | 1, 111 | 53,299 | 0.2 | held |
| as at first | `wiped` | 7088379 | 203, 155 | 20,217 | 0.3 | held |
| as at first | `wiped` | 6803573 | 144, 155 | 27,659 | 0.2 | held |
| as at first | mounts | 4408768 | 1, 148 |  |  | held |
| as at first | mounts | 9172530 | 148, 127 |  |  | held |
| as at first | mounts | 5901401 | 127, 121 |  |  | held |
| as at first | mounts | 7109511 | 121, 183 |  |  | held |
| as at first | mounts | 1341611 | 183, 116 |  |  | held |
| as at first | mounts | 5771248 | 116, 246 |  |  | held |
| as at first | mounts | 3170883 | 246, 253 |  |  | held |
| as at first | mounts | 7283872 | 253, 184 |  |  | held |
| as at first | mounts | 9476941 | 184, 178 |  |  | held |
| as at first | mounts | 6039983 | 178, 131 |  |  | held |
| extended | `busy-disks` | 2898265 | 147, 138 | 25,902 | 0.2 | held |
| extended | `commands` | 9797192 | 100, 146 | 18,136 | 0.6 | held |
| extended | `full` | 5377075 | 126, 209 | 6,036 | 0.2 | held |
| extended | `growth` | 8096392 | 199, 147 | 19,939 | 0.2 | held |
| extended | `holders` | 6399295 | 113, 211 | 18,331 | 0.2 | held |
| extended | `malice` | 8336418 | 138, 252 | 15,925 | 1.7 | held |
| extended | `new-disks` | 5448405 | 176, 126 | 4,377 | 0.3 | held |
| extended | `owners` | 4094390 | 146, 199 | 8,394 | 0.2 | held |
| extended | `recovery` | 1965580 | 100, 113 |  |  | held |
| extended | `silent` | 7488818 | 211, 176 | 8,554 | 0.2 | held |
| extended | mounts | 3907528 | 131, 145 |  |  | **patience 1**: finding 3 |

### Failing disks and large files

[The recorders' page](../../internal/lab/promises/README.md) says what each addition does. None is part of the short runs in CI. The runs of `large` with seeds 7161652, 1447342 and 6964944 were made before it had range locks.
Three runs were of a copy of `large` that calls `fstat` after each lock, to see whether finding 1 hid anything else. The workload itself does not.

| run | seed | load | saves | stall, s | result |
| --- | ---: | --- | ---: | ---: | --- |
| `damage`, `-time 4m` | 4063273 | 128, 130 | 29,396 | 2.9 | held |
| `damage` | 4219258 | 60, 229 | 20,824 | 1.9 | held |
| `damage` | 5405789 | 157, 117 | 16,256 | 1.8 | held |
| `damage` | 1157543 | 197, 247 | 15,946 | 0.6 | held |
| `power`, `-only failing-disk` | 5790416 | 117, 197 | 15,641 | 1.3 | **`no-crash` 1**: finding 2 |
| `power`, `-time 3m` | 3571109 | 130, 121 | 27,654 | 3.2 | held |
| `power` | 4108859 | 197, 144 | 17,861 | 2.9 | held |
| mounts, `-only large -time 40s -faults none` | 7161652 | 110, 181 |  |  | **2 violations**: finding 1 |
| mounts, `-only large -time 90s` | 1447342 | 148, 100 |  |  | **5 violations**: finding 1 |
| mounts, `-only large`, with `fstat` after the lock | 6964944 | 90, 133 |  |  | held |
| mounts, `-only large -time 50s -faults none`, with `fstat` after the lock | 2972384 | 151, 231 |  |  | held |
| mounts, `-only large`, with `fstat` after the lock | 1145111 | 211, 157 |  |  | held |
| mounts, `-only large -time 60s -faults none` | 2787485 | 77, 70 |  |  | held |
| mounts | 2027275 | 162, 128 |  |  | **2 violations** in `large`: finding 1 |

`large` can miss finding 1, as one of these runs did. These runs show that the two profiles can fail. `damage` **does not fail** at 17496af, so its few random bits seldom meet the old bugs of damaged disks.

| run against | run | seed | load | result |
| --- | --- | ---: | --- | --- |
| 17496af | `power`, `-time 90s` | 3126820 | 288, 207 | **`no-needless-void` 6, `no-crash` 1**; their causes were not looked into |
| 17496af | `damage`, `-time 90s` | 3168810 | 207, 208 | held |
| 17496af | `damage`, `-time 3m` | 4043085 | 121, 77 | held |
| a planted bug: the log is not synced | `power`, `-only power-loss -time 25s` | 6791536 | 60, 62 | **`recovery` 1, `progress` 1, `device-progress` 7** |
| a planted bug: a node does not check the blocks that it reads | `damage`, `-time 120s` | 5236763 | 60, 45 | **`no-false-alarm` 1** |

## The sixth check, at 9c5a444 and c1085a8

The nodes and the mount had many fixes after the fifth check, so both recorders ran again: 28 times at 9c5a444, and 11 times at the later c1085a8.
**Every run held.** Every seed was new and random, no rule was changed, and no run was left out or repeated. Each run was set to two minutes, with its folders on a disk.

The machine was badly overloaded again, so most runs made fewer saves than those of 17496af, and are weaker evidence. Most of the bugs that were fixed in between were found by other means, and these runs do not show that those fixes work.
A `du` walked the folders of two runs of mounts from outside (seeds 1357086 and 2453841).

| recorder | profile | commit | seed | load | saves | stall, s | result |
| --- | --- | --- | ---: | --- | ---: | ---: | --- |
| as at first | `crowd` | c1085a8 | 7280975 | 110, 80 | 52,161 | 0.9 | held |
| as at first | `five` | 9c5a444 | 6680125 | 73, 252 | 8,121 | 1.0 | held |
| as at first | `five` | 9c5a444 | 1501557 | 123, 105 | 22,847 | 0.6 | held |
| as at first | `five` | 9c5a444 | 5677684 | 219, 194 | 16,229 | 0.9 | held |
| as at first | `flood` | c1085a8 | 1507947 | 119, 110 | 15,559 | 0.6 | held |
| as at first | `hostile` | 9c5a444 | 3908518 | 229, 173 |  |  | held, 23 trials |
| as at first | `hostile` | 9c5a444 | 6559202 | 117, 183 |  |  | held, 24 trials |
| as at first | `hostile` | c1085a8 | 3065058 | 236, 119 |  |  | held, 25 trials |
| as at first | `leases` | c1085a8 | 3111067 | 171, 110 | 20,006 | 0.9 | held |
| as at first | `many` | 9c5a444 | 2069873 | 73, 252 | 6,354 | 1.3 | held |
| as at first | `many` | 9c5a444 | 1110167 | 103, 176 | 15,571 | 1.2 | held |
| as at first | `many` | 9c5a444 | 1745878 | 185, 236 | 12,463 | 0.8 | held |
| as at first | `retention` | 9c5a444 | 5048090 | 252, 159 | 12,735 | 1.2 | held |
| as at first | `retention` | 9c5a444 | 5809356 | 114, 219 | 14,266 | 0.9 | held |
| as at first | `retention` | c1085a8 | 5738711 | 194, 171 | 14,637 | 0.7 | held |
| as at first | `slow-link` | c1085a8 | 8647348 | 105, 108 | 16,746 | 0.9 | held |
| as at first | `three` | c1085a8 | 7242158 | 224, 105 | 18,809 | 1.3 | held |
| as at first | `voters` | 9c5a444 | 5387801 | 252, 159 | 14,485 | 1.3 | held |
| as at first | `voters` | 9c5a444 | 4897539 | 105, 171 | 14,838 | 1.0 | held |
| as at first | `voters` | 9c5a444 | 6130643 | 189, 183 | 15,556 | 1.3 | held |
| as at first | `wiped` | 9c5a444 | 9199249 | 73, 229 | 9,216 | 0.9 | held |
| as at first | `wiped` | 9c5a444 | 6398566 | 85, 114 | 32,696 | 0.1 | held |
| as at first | `wiped` | 9c5a444 | 4063101 | 190, 224 | 19,241 | 0.7 | held |
| as at first | mounts | 9c5a444 | 7407584 | 73, 192 |  |  | held |
| as at first | mounts | 9c5a444 | 1357086 | 192, 145 |  |  | held |
| as at first | mounts | 9c5a444 | 4290856 | 145, 103 |  |  | held |
| as at first | mounts | 9c5a444 | 1727691 | 103, 221 |  |  | held |
| as at first | mounts | 9c5a444 | 9024305 | 221, 263 |  |  | held |
| as at first | mounts | c1085a8 | 3301981 | 263, 115 |  |  | held |
| as at first | mounts | c1085a8 | 4292231 | 115, 71 |  |  | held |
| as at first | mounts | c1085a8 | 3589054 | 71, 20 |  |  | held |
| extended | `commands` | 9c5a444 | 6653104 | 183, 189 | 16,267 | 0.7 | held |
| extended | `damage` | 9c5a444 | 4728348 | 159, 123 | 15,692 | 1.7 | held |
| extended | `growth` | 9c5a444 | 7719473 | 171, 185 | 18,556 | 0.2 | held |
| extended | `new-disks` | 9c5a444 | 3929740 | 176, 190 | 4,468 | 0.4 | held |
| extended | `power` | 9c5a444 | 4697465 | 159, 131 | 17,286 | 2.9 | held |
| extended | `recovery` | 9c5a444 | 9960889 | 131, 103 |  |  | held |
| extended | mounts | 9c5a444 | 2453841 | 173, 85 |  |  | held |
| extended | mounts | c1085a8 | 8284589 | 110, 41 |  |  | held |

Not run: `voters-told`, `one-down`, `owners`, `silent`, `busy-disks`, `full`, `malice` and `holders`. Nor were bugs planted this time to show that the recorders can fail.

### Outside suites

These ran at both commits, on a default mount and on one with `--writeback`, each with `--allow-other`, on three nodes with no faults. **All passed.** None of them is part of the project.
After fsx and fsstress another user's mount showed the same files. fsx left out what the mount does not support, such as punching holes and cloning, and both were built without AIO and io_uring.

| commit | mount | pjdfstest | fsx, 3,000 operations: seeds | fsstress, 4 processes of 1,500: seed |
| --- | --- | --- | --- | ---: |
| 9c5a444 | default | 8,798 cases | 1112298, 5040816, 7117012 | 1158517 |
| 9c5a444 | `--writeback` | 8,798 cases | 5758071, 4158168, 3583288 | 7899661 |
| c1085a8 | default | 8,798 cases | 2971190, 7559618, 8661790 | 4851915 |
| c1085a8 | `--writeback` | 8,798 cases | 2629181, 4720254, 3233239 | 2861954 |

Six more runs, by the author of some of the fixes, were of beef1f2, which has all the later changes to the code. All held: `five` (seed 216396), `wiped` (2096970), `many` (2588106), `voters` (3260770),
`retention` (1429341), and the extended recorder for mounts (2045714).

## The seventh check, at 9962793

A tester who had written none of the code made 59 runs, with seeds from 9100 on: every profile of both recorders, and some with further requests and faults that are not part of the project. **Ten runs failed.**
The unchanged recorders showed no lost save, wrong answer, false alarm or hidden fork. Most runs had only 30 to 90 s of faults, at a load of 40 to 180.

| seeds | what failed | promises | |
| --- | --- | --- | --- |
| 9104, 9142 | A failed sync made a node panic. | 32 | New, and [fixed](../bugs/a-failed-sync-made-a-node-panic.md). |
| 9145 | An asynchronous append was torn. | 143 | New, and [fixed](../bugs/small-appends-were-torn.md) for one that is submitted alone. |
| 9130, 9140 | `RWF_APPEND` beside other writes lost appends, a truncation before a lock erased a holder's range, and an open through `/proc` was stale. | 139, 143, 149 | Known issues. |
| 9137 | The first node's whole folder went back, and devices raised the alarm. | 7, 25, 80 | A known issue. |
| 9144 | All ledgers were damaged, and the cluster did not recover. | 17, 27, 31, 36, 39 | A known issue. |
| 9138 | The ends of two logs were damaged, and the cluster stopped. | 31, 39 | A known issue. |
| 9113 | One node was down, another crashed, and saves stopped for 16 s. | 27, 29 | A known issue. |
| 9149 | `node backup` found no `join` line. | | The tester's own mistake. The seed held once that was mended. |

The further faults that held were those of an object store, slow disks, disks that fill and are freed quickly, moved and replaced nodes, backups under faults, `--lost`, and single bad bits in several ledgers.

## The last check, at e1a6f26

Someone who had written none of the fixes ran every profile of both recorders on new random seeds. **Of 39 runs, 2 failed.** None showed lost data, a wrong read, a false alarm or a hidden fork.
One failure is a known issue, and the other is [new and still open](../bugs/compare-gave-up-while-servers-answered.md). No rule was changed, and no run was repeated or left out.

The machine was overloaded, so most runs made far fewer saves than those of 17496af, and are weaker evidence. All but `one-down` were set to two minutes.
One of the ten runs of mounts (3898556) ran beside the others and not in their row. The further faults of the seventh check were not run again.

| recorder | profile | commit | seed | load | saves | stall, s | result |
| --- | --- | --- | ---: | --- | ---: | ---: | --- |
| as at first | `crowd` | e1a6f26 | 3050755 | 93, 228 | 30,230 | 3.4 | **`notes` 1**: promise 80. One `compare` said "unproven" at its limit of two seconds, with 10,400 epochs to replay that only one user had vouched for. On the same disks, 9962793 does so too |
| as at first | `one-down`, `-time 20s` | e1a6f26 | 1345631 | 87, 71 | 1,644 | 16.0 | **`progress` 1**: promises 27 and 29, the known stop with one node down and a crash |
| as at first | `five` | e1a6f26 | 7871757 | 117, 146 | 8,210 | 2.2 | held |
| as at first | `flood` | e1a6f26 | 7789897 | 244, 224 | 4,499 | 1.3 | held |
| as at first | `hostile` | e1a6f26 | 4442131 | 130, 104 |  |  | held, 24 trials |
| as at first | `hostile` | e1a6f26 | 7440213 | 136, 93 |  |  | held, 24 trials |
| as at first | `hostile` | e1a6f26 | 7385689 | 80, 87 |  |  | held, 23 trials |
| as at first | `leases` | e1a6f26 | 9779110 | 99, 89 | 15,270 | 0.8 | held |
| as at first | `many` | e1a6f26 | 3022105 | 85, 147 | 12,698 | 1.4 | held |
| as at first | `retention` | e1a6f26 | 4231012 | 120, 153 | 18,864 | 0.6 | held |
| as at first | `slow-link` | e1a6f26 | 8089152 | 228, 221 | 6,449 | 1.9 | held |
| as at first | `three` | e1a6f26 | 9033414 | 120, 136 | 16,266 | 0.9 | held |
| as at first | `voters-told` | e1a6f26 | 5368733 | 91, 86 | 16,204 | 1.0 | held |
| as at first | `voters` | e1a6f26 | 5831247 | 104, 83 | 15,342 | 0.9 | held |
| as at first | `wiped` | e1a6f26 | 8063493 | 83, 120 | 19,814 | 0.3 | held |
| as at first | mounts | e1a6f26 | 7052883 | 117, 118 |  |  | held |
| as at first | mounts | e1a6f26 | 2202284 | 118, 82 |  |  | held |
| as at first | mounts | e1a6f26 | 2283984 | 82, 93 |  |  | held |
| as at first | mounts | e1a6f26 | 6935093 | 93, 97 |  |  | held |
| as at first | mounts | e1a6f26 | 8185702 | 97, 246 |  |  | held |
| as at first | mounts | e1a6f26 | 6764332 | 246, 235 |  |  | held |
| as at first | mounts | e1a6f26 | 2908771 | 235, 205 |  |  | held |
| as at first | mounts | e1a6f26 | 9414904 | 205, 93 |  |  | held |
| as at first | mounts | e1a6f26 | 3898556 | 202, 84 |  |  | held |
| as at first | mounts | e1a6f26 | 8977601 | 93, 91 |  |  | held |
| extended | `busy-disks` | e1a6f26 | 5371492 | 84, 80 | 26,786 | 0.2 | held |
| extended | `commands` | e1a6f26 | 1789123 | 95, 102 | 15,017 | 1.0 | held |
| extended | `damage` | e1a6f26 | 5385874 | 97, 85 | 14,081 | 2.6 | held |
| extended | `full` | e1a6f26 | 8332791 | 146, 97 | 6,630 | 0.1 | held |
| extended | `growth` | e1a6f26 | 1173134 | 102, 244 | 19,969 | 0.4 | held |
| extended | `holders` | e1a6f26 | 9519630 | 97, 242 | 6,743 | 0.9 | held |
| extended | `malice` | e1a6f26 | 6098795 | 242, 223 | 7,907 | 0.6 | held |
| extended | `new-disks` | e1a6f26 | 5444838 | 153, 99 | 4,693 | 0.3 | held |
| extended | `owners` | e1a6f26 | 4561338 | 147, 95 | 11,434 | 0.2 | held |
| extended | `power` | e1a6f26 | 7696708 | 117, 130 | 10,978 | 2.8 | held |
| extended | `recovery` | e1a6f26 | 8933962 | 124, 120 |  |  | held |
| extended | `silent` | e1a6f26 | 6943561 | 89, 97 | 11,004 | 0.1 | held |
| extended | mounts | e1a6f26 | 1534264 | 117, 124 |  |  | held |
| extended | mounts | e1a6f26 | 7862285 | 221, 202 |  |  | held |

### Outside suites and the first reproductions

pjdfstest, fsx and fsstress ran as in the sixth check. **All passed**, and another user's mount then showed the same files.

| mount | pjdfstest | fsx, 3,000 operations: seeds | fsstress, 4 processes of 1,500: seed |
| --- | --- | --- | ---: |
| default | 8,798 cases | 8161612, 4824715, 6591968 | 1879141 |
| `--writeback` | 8,798 cases | 7366260, 1839186, 7380251 | 500979 |

Of the 242 reproductions that reviewers wrote against 17496af, 236 pass. Three show known issues: `three-nodes-stop-with-a-majority-up`, `copied-home-fork-is-only-unproven`, and a former reader's guesses of names.
The other three were found wrong, and have checked replacements in the project.

All 18 scripts of the review before that pass. Its 18 Go tests were patched to build, and 10 pass. The other 8 stop where the program now refuses their set-up or their attack, so they show nothing either way.
