# What a sync may believe

Date: 2027-01-10.

Independent tests found about thirty faults in `sync`, and none was in its planner. All lay between the planner and the disk, where the code took something for a fact that was a guess.

## A folder that is being removed

`rm -rf` removes names in the order in which the disk lists them, so the record goes at any point. Until then the folder is, byte for byte, one in which its user has deleted some files. `rm` can be stopped, or busy where the sync does not look, for any time. So a sync that ever sends a deletion can send one of a removal, and "it changes nothing while the folder is being removed" cannot hold.

| option | |
| --- | --- |
| A longer pause | Delays every deletion, and proves nothing. `rm` took seconds in one excluded directory. |
| Ask before many deletions | `--watch` has nobody to ask, and a small folder is never "many". |
| Look for a process that has the folder open | Only on Linux, and only the account's own. |
| **Send, list in the home, and put back** | Colleagues lack the files for a moment. |

The list cannot be kept for ever, or moving a folder would undo last year's deletions. A deletion is dropped from it once a run finds the record 15 minutes later. Halves of moves are not listed, and a disk that is only unmounted is told by its device.

## Private entries

The old check read the agreement, and needed inode, size and time to match. Every way to lose the agreement was a leak. Now the record has a trace of each local entry of a private directory, renewed only after a run has found that none has left.

An inode alone would stop runs all the time: ext4 gives a freed number to the next file, and editors free one at each save. Storing each time of birth needs a second call for each file. It is enough to ask for it only of a suspect: a file that has the inode, and was born before the private one last changed, is that file.

Excluded directories can be huge, so only 4,096 of their entries are looked at. What was traced before it was excluded stays traced.

`sync` and the following of symlinks share one function for "leaves a private directory", beside the one that compares readers for `restore` and recovery.

## Whole runs at random

`TestWholeRunsLoseNothingAndPublishNothing` has three folders on a real node. It kills runs at a random step, drops saved files that were never forced to disk, restores folders and homes, removes folders around a sync, and moves entries in and out of a private directory. On 250a4590 it fails at its first seed. Its model of a power cut believes the code's own word on what it has flushed, so two scenarios cut real ext4 and Btrfs.

## What it costs

These are milliseconds of the command's CPU, as medians of three alternating runs, with files of 4 KB on ext4 and one node.

| | 20 files, 250a4590 | now | 3,000 files, 250a4590 | now |
| --- | ---: | ---: | ---: | ---: |
| the first run, sending | 86 | 103 | 1188 | 1625 |
| the first run, fetching | 79 | 76 | 1359 | 1393 |
| nothing to do | 46 | 51 | 68 | 71 |
| `get -r --delete`, nothing to do | 54 | 52 | 600 | 726 |

The machine was shared, at a load average of over 200, so elapsed times say little: sending 3,000 files took 3.9 to 8.9 s before, and 4.6 to 8.5 s now. The wait for the flush that sending now needs was not measured on a quiet disk, and the manual's table has not been measured again.
