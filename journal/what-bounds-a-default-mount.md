# What bounds a default mount

Date: 2027-01-10. Status: current. The targets for trees are missed.

**Problem.** Unpacking 1,401 entries takes 3,260 updates, one after another. The goal was 0.6 of the time at `2f4f95cf`, and 0.7 for `rm -r`.

**No update can go.** A call that has returned is saved, and an exclusive create has one winner. `tar` waits for each call, so no two can share an update.

| idea | why not |
| --- | --- |
| Claim a name under a lease, and save it with the `close` | A machine that is paused for two seconds loses the lease, and then two exclusive creates have succeeded |
| Skip a `chown` that changes nothing | It must still move the ctime. At most 8% of the updates |
| Return before the receipt is on disk | After a power cut the device could not prove a save that it had reported. It is a tenth of an update |

**Measured** with `bench/mount.sh` on a quiet machine of 32 cores, three nodes, in turn with `2f4f95cf`, after a warm-up. A cell is the median of three runs, with the worst in brackets.
The new program has kept locks, segments and touch lists.

| seconds | `2f4f95cf` | new | ratio | round trips |
| --- | ---: | ---: | ---: | ---: |
| untar | 13.8 (14.3) | 11.9 (12.2) | 0.86 | 3,278, the same |
| `git clone` | 11.1 (13.5) | 10.9 (12.4) | 0.98 | 2,660, the same |
| `rm -r` | 4.2 (4.7) | 4.2 (5.6) | 1.00 | 1,409, the same |
| 200 commits of SQLite | 10.8 (11.8) | 5.4 (6.0) | 0.50 | 2,715 and 880 |

The ranges overlap in the first three rows, so only SQLite's gain is shown.

**Where an update's 3.6 ms go,** in the median untar:

| | ms |
| --- | ---: |
| from signing to the verified answer | 2.4 |
| the rest of the save, mostly the receipt's sync | 0.5 |
| `tar`, the kernel and the mount, with about six requests | 0.75 |

A sync of the journal takes 0.27 ms there, so three in a row are 0.8 ms, and the floor is about a quarter of the time. The mount could cost nothing, and untar would still take 0.68 of the old time.
What stands in the way is the 2.4 ms that three idle nodes need for a lone update, of which at most two syncs are a quarter. We have not split that further.

SQLite has four updates left in a commit: the journal twice, the database, and the journal's removal. Each follows an `fsync` or is a removal. They take two thirds of its time.
