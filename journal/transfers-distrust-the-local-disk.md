# Transfers distrust the local disk

Date: 2027-01-08. Status: current.

**The problem.** `put` and `get` checked every byte from the servers, and took the local disk for a still, private, POSIX tree. Tried as a new user would, mostly with exit code 0:
`put -r ~` published the administrator's key; a file that was rewritten meanwhile was saved as a mixture; one vanished swap file left 1 of 3,000 files saved;
a sparse file of 256 MB did not fit on the 32 MB that `cp` had put it on; a disk without `chmod` got nothing.

## Keys are known by what they hold

| option | why not |
| --- | --- |
| skip the path of this device's home | misses other devices' homes, copies, hard links and bind mounts |
| a marker file in each home | old homes lack it until they are opened, and it misses loose keys |
| **contents**: `key` beside `settings.json` or `node.toml`, and the key's own line in any small file | chosen |

The check of contents is in `Upload`, so it covers pipes too. It can come after the upload, because a file of up to 64 KiB leaves the device only with its update.
Leaving a home out exits with 1. Exit code 0 would suit a nightly backup, but `put -r x /x && rm -r x` would then destroy the only key.

Mounts are found in the kernel's table, and not by `stat`, which would hang on a dead one. The table does not say which file system a mount shows, so all of Forkguard's are treated alike.

## One whole version

| option | result |
| --- | --- |
| compare size and time before and after | misses writes through a mapping, in one tick of the clock, or by a call that began earlier |
| accept a file that has only grown, if its start reads the same twice | wrong. It was the first plan, for logs. A database that rewrites a page ahead of the reader and also grows passes that test. [Reading to the end first](reviews/trying-to-break-transfers-and-counts.md#a-live-log) mends that |
| copy the file aside first | the copy is torn in the same way, and needs room |
| **read it twice, and compare sizes, times and hashes** | chosen |

The second pass alone took a put of 500 MB from 0.79-0.98 s to 1.04-1.13 s, on one node with the file in the page cache, in three runs on a busy machine. A file larger than memory is read from its disk twice.
With all the checks, a put of 10,000 small files went from 0.70-0.80 s to 0.76-0.96 s. Gets did not move beyond the noise: 0.86-1.21 s against 0.90-1.49 s, and 4.6-7.5 s against 6.5-7.0 s.

## An entry's error is the entry's

The walk had a list of two errors that it could go on after, and each was added for one bug. Now it goes on after any error of the local disk and any refusal, and stops for the rest: silence, an alarm, full servers.
Entries are saved up to 1,024 to an update, which is refused as a whole, so a refused batch is halved until the entries at fault are found. `MayWrite` is asked first, or a
directory without the right to write would cost two updates for each file.

## Disks that are not POSIX

A mode or a time that is refused is reported once. Looking for more of this kind found a worse one: on a disk without capitals, `makefile` silently replaced `Makefile`.
Comparing inode numbers would rely on just what such disks lack, and folding names ourselves would refuse good trees on Linux. So names that fold alike are tried in a scratch folder on that disk.

## A fetched symlink gets another time

Fetched links are known by target and time, which the user's own original shared. A record of the links that `put` had saved excused only some of them. It is no longer written:
the copy's time is one nanosecond on, within the same microsecond, and `put` compares links' times to the microsecond. Flipping the last bit would have given the original's time back after two trips.
