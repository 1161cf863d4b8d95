# A synced folder

Macs have no mount, Windows did not compile, and nothing worked offline. `forkguard sync` had to keep an ordinary folder in step, and lose no edit whatever happened.

## The choices

**One tree, three views.** Each entry has what is here, what is there, and what both had when they last agreed. The sides never compare sums with each other, only with their own past,
because contents have random keys. The planner is pure and symmetric, and is tested on 5,000 seeded histories of three machines with kills, failed steps and edits in mid-run.
Keeping both versions of everything would pass a test for loss, so a second test has one writer, and demands no conflict and no undone edit.

**Where the record lives.** In the home, with a marker in the folder, a folder from a backup looks like a set of edits and deletions. In the folder, it comes back with the files that it describes.
A colleague could plant one through `get`, so it is sealed under the device's key. That was not enough: see below.

**How a local file is replaced.** Checking its time and then renaming over it leaves a gap, and loses all that a program with the file open writes later. So the two names are exchanged,
and the old file is read in the corner before it is deleted. On Linux a lease says whether anybody still has it open for writing. One mechanism so covers races, open files and kills.

**What a kill leaves.** With no notes, a sync that is killed after its update is safe from loss but for one case: the user then undoes the edit, the file equals the old agreement, and the edit comes back.
So each step is noted first. An update is settled by the saved version, and a rename by whether its staged file is still there.

**Directories never move aside.** One may hold a home or excluded files. In a conflict of kinds the file gets the new name, on whichever side it is.

**`--watch` polls.** One scan and one round trip a second work on every system, and hold nothing open that would keep a disk from being unmounted. The pause is ten times a run that found nothing.

## What was wrong

- The model gave directories no sums, and the real ones have hashes. So an update that had made a directory looked like a colleague's, and its files became conflicts. The test with real disks found that.
- A local `mkdir` seemed to need no note. After a kill the directory looked like the user's own, and pushed a colleague's file aside. Directories are now staged like files.
- A record in the folder seemed to settle backups. An independent test showed that a restore can bring the record before the files, and that servers and home can go back together, with no alarm.
  The record and the home now share a count of writes, and a copy is known by its lock file. The history's size would not do as that count, since a restored home can work past it.
- The same test published a private directory twice: by renaming its parent in the folder, and after a recovery that had lost its rule. A folder shows no readers, so the record names those directories.
- Removing last keeps a moved file safe, and so a rename never synced under a full quota: the copy needed the room that the removal would free.
  A copy that a quota refuses is now tried again in one update with the removal of a file that has its sum. Tying the two always would let a colleague's edit of the original hold up the copy.

## Speed, at first

`bench/sync.sh`: 15,000 files in 780 directories, three nodes on the same 32 cores, ext4. Times are in ms. In runs 2 and 3 the host took CPU away.

| | run 1 | run 2 | run 3 |
| --- | ---: | ---: | ---: |
| first run up: `sync`, `put -r` | 2,108, 2,495 | 2,395, 2,420 | 2,202, 2,585 |
| first run down, median of 3: `sync`, `get -r` | 2,141, 1,320 | 4,736, 2,126 | 3,531, 2,453 |
| nothing to do: `sync` | 59 | 128 | 72 |
| `forkguard stat`, which is a start and one round trip | 29 | 40 | 35 |
| `find` | 20 | 29 | 21 |
| `find -printf`, which looks at each file as `sync` must | 51 | 71 | 57 |
| one edit | 125 | 143 | 153 |

The first run down was to be no slower than `get -r`, and takes 1.4 to 2.2 times as long. It was not profiled. Beyond `get`, it makes all files in one directory, reads each back for its sum,
and renames them one after another. Several staging directories, and a sum taken while writing, are the next things to try.

A run with nothing to do was to take under twice a `find`. It takes 2.9 to 4.4 times a bare one, and 1.2 to 1.8 times one that reads sizes and times. Any command takes 1.4 to 1.7 times a bare `find`,
which leaves about 11 ms for the scan, the record and the plan. They take 30. A profile on three cores gives the scan 54 ms of CPU and the record 11, which run beside the round trip.
Then come 17 ms on one goroutine: 6 to recall the saved side, 6 to enter the scan, and the rest to plan. Meeting the target takes a check, inside the scan, that skips all three.

## Speed, later: both targets are still missed

One run of the same script, on a quiet machine, a little before `765a0a89`.

| | `sync` | beside it |
| --- | ---: | ---: |
| first run down, three times | 1,369 to 1,446 | `get -r`: 783 to 947 |
| nothing to do | 51 | `find`: 20; `find -printf`: 50; `forkguard stat`: 25 |
| one edit | 134 | |

**The first run** now stages files [in batches](fetching-a-tree.md), sums them as it writes, and renames them side by side. The tests of kills have too few files to rename any side by side.
It is faster than `get -r` was, but `get -r` gained as much. We did not link new files straight to their places: after a kill, a file that is missing could then have been deleted by the user, or never made.
What is left is a second name for each file, listing all before fetching any, and three syncs in a row for each batch of notes. Batches have since grown from 1,024 to 8,192, which was not timed.

**A run with nothing to do** compares a digest of its scan, and the saved directory's hash, with two that the record has. It then neither decodes the tree nor plans. One regular expression, which every command compiled at its start, took 2 MB and some ms.
The scan is what is left, at 50 ms of CPU, for a `stat` of each file. It set off three collections of garbage, which it no longer does; that was not timed either. A bare `find` looks at no file, and takes less than our start and one round trip.

A sum passes over each aligned MiB of zeros, so that holes take no time. An independent test had found that a sparse image of 4 TiB held a sync up for hours.

## Windows

Building was the smaller part. Windows replaces no open file, so the journal is closed before it is rewritten. A mode means nothing there, so the check of a key's mode refused every key, which only a run under Wine showed.
Wine 8 lacks two things that Go needs, which `internal/lab/wine.sh` supplies.
