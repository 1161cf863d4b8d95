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
What stands in the way is the 2.4 ms that three idle nodes need for a lone update, of which at most two syncs are a quarter.

**A lone update, split further.** `bench/lone.sh` makes 500 directories, one after another. These are µs for each, from one run on the quiet machine, after [requests had become cheaper](what-a-request-costs.md).

| | from signing to the answer | the save | the call |
| --- | ---: | ---: | ---: |
| three nodes | 1,770 | 2,200 | 2,510 |
| on a RAM disk | 1,270 | 1,410 | 1,800 |
| one node | 1,170 | 1,510 | 1,760 |
| three nodes and the mount on four cores | 1,860 | 2,300 | 2,600 |
| the same on one core, and a RAM disk | 2,070 | 2,330 | 3,070 |

So the three syncs take 0.8 ms, and the kernel and the mount 0.3. The other 1.4 ms are four processes that each wake from idle, and the last row shows that they need 3 ms of CPU between them.
In a profile of the nodes, Go's scheduler and its monitor take 37%, the log's disk 8%, TLS and sockets about 13%, and applying 6%. We found no single step to remove.
Untar's 3,276 saves alone take 7.2 s at that price, which is all that the target allows.

**Nothing else is left to remove.** A log of every request shows that untar, `git clone` and `rm -r` make 17, 24 and 9 round trips beyond the updates of their calls.
Each exclusive `create`, `close` after a write, `mkdir`, `unlink`, `rmdir` and change of a directory's attributes is one update and three syncs in a row. Lookups, and attributes that are set on an open file, take none.

SQLite has four updates left in a commit: the journal twice, the database, and the journal's removal. Each follows an `fsync` or is a removal. They take two thirds of its time.
