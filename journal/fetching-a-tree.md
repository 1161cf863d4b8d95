# Fetching a tree

`get -r` of Go's tree (15,036 files, 1,667 directories, 270 MB) took 1.5 times as long as rclone from MinIO, with 16 to 43 s of CPU. The target was 0.5.

## The floor

`cp -a` makes the same tree with 0.7 s of CPU. TLS, the hash and AES-GCM take about 2.5 ns a byte, so 0.6 s. Syncing 270 MB takes the disk about 0.3 s.
A profile with the kernel showed where the rest went: 24% to an `fsync` of each file, 20% to making, dating and renaming it by a path that `os.Root` walks anew at each call,
about 20% to a call to a node for each file, and 4% to growing the stack of a new goroutine for each.

rclone syncs nothing. We must, since a loss of power could otherwise leave a name on an empty file.

## Options for the disk

| option | why not, or what it gave |
| --- | --- |
| No sync for a new name | A build would go on with empty files after a crash. Not built |
| Temporary names, one `syncfs`, then the renames | A kill would leave thousands of partial files, not 64. Not built |
| Fill a new directory under a temporary name | A kill would lose all that was fetched. Not built |
| **Files with no name** (`O_TMPFILE`), one `syncfs`, then a link each | A kill leaves nothing, there is no rename, and making one locks no directory. Chosen |

`syncfs` also writes what other programs have left for later, which can take minutes. So a batch uses it only if all that the kernel has yet to write is less than 256 KB a file beyond the batch's own.
Otherwise, and on other systems and kinds of disk, each file is synced as before. We tested neither way against a real loss of power.
On ext4 with no journal, a link can reach the disk before its inode's count does, and `fsck` would then drop that name. A rename is no safer there.

## What each step gave

Seconds on a quiet machine of 32 cores, with three nodes and ext4 with no journal (`bench/contents.sh PROGRAM tree rclone`).

| | time | CPU of the client | of the nodes | runs |
| --- | ---: | ---: | ---: | --- |
| rclone, 16 at once | 2.19, 2.35, 2.42 | 15 to 16 | | three, in turn with the next two |
| `bf31d017` | 2.00, 3.37, 4.37 | 16 to 43 | 4.0 to 6.0 | the host disturbed the last |
| batches; 256 files and 64 listings at once, on goroutines that stay (`5119b607`) | 1.21, 1.23, 1.48 | 7.6 to 8.6 | 2.4 to 3.0 | |
| a later commit, with no shared calls | 1.12 | 8.3 | 1.9 | one, on another host |
| and small blocks share calls (`765a0a89`) | 1.09 | 6.8 | 1.7 | one, beside that |
| the same, with no pacing | 0.97 | 7.5 | 1.2 | one, beside that |

The parts of the third row were not timed apart. With 20 ms added to each round trip, the fifth took 2.27 s, in one run; rclone was not run there.

A block shares a call only when 16 others are on their way, so a lone read never waits. Whatever a shared call does not bring is fetched alone, so it adds no way to accuse a node.
A shared call counts as a large transfer, of which only one at a time is made twice. So over 4 Mbit/s a tree of 12.8 MB put 20 MB on the link, where it had put 25.

## A larger tree

A tree of Python installations, which nothing was tuned on, has 113,000 files and 2.4 GB: 7.5 and 9 times as much. It went to one node and back on a busy machine, all in memory, so only the CPU and the memory say much. Both copies were right.

| seconds of CPU, and peak MB | Go's tree | the larger |
| --- | ---: | ---: |
| `put -r` | 8.0, 350 | 88, 435 |
| `get -r` | 5.5, 310 | 46, 417 |
| a first `sync` | | 68, 1,290 |
| a `sync` with nothing to do, where `find` takes 0.18 | | 1.2, 125 |

## A wrong guess

The old program's times doubled from run to run, and we took that for the host. Much of it is ext4's: with no journal, it avoids inodes that were deleted in the last minutes, and looks at each of them for every new file, under a lock.
Just after a tree was deleted, that was 44% of a profile. It hits whoever makes files on many threads, and the later runs above have it.

## What stands in the way

- The client still uses about five times the floor's CPU. No one part is large any more: listings, the kernel's inodes, and waking goroutines.
- [Pacing](pacing-transfers-by-pressure.md) costs about 0.1 s, since the command's own listings keep the cluster from being idle.
- Macs, Windows, NFS and overlays still sync each file.
