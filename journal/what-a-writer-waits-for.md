# What a writer on the mount waits for

Date: 2027-01-08. Status: current.

## The problem

Writing trees took longer than on JuiceFS, and `--writeback` gained less than it should. We traced each request of the kernel's, each read
that went to a server, and each update, with three nodes on one machine. Its load average was 140 to 230, so only the counts mean anything.
Under `--writeback` even those vary with the load, as an update takes whatever has gathered meanwhile. Each count is of one run.

**Our first guess was wrong.** We expected a writer's own updates to cost it its lease. They did not: by default, untarring 1,401 entries made 55 reads and 3,259 updates.
That is two updates for each file, and four for each directory: `mkdir`, and three calls that set attributes. Each must be saved before it returns, so none can go.
The waste was elsewhere.

| reads that needed a server | before | after |
| --- | ---: | ---: |
| `--writeback --stale 1s`: untar | 1,151 | 2 |
| the same: `git clone` | 128 | 14 |
| the same: `rm -r` | 172 | 26 |
| the same: 400 files with `fsync`, 8 threads | 286 | 1 |
| default: those 400 files | 74 | 1 |
| default: `rsync -a` of about 100 files | 113 | 3 |
| default: `cargo build` of three small programs | 2,182 | 11 |

"After" also has the lease that comes with the first read, and subtrees that are fetched whole. Those and the changes below were not counted apart, except where a figure is given.

## The causes

1. **Any update under way hid every directory above it.** A lookup of the leased directory went to the servers, behind that update. So `--writeback` waited for most updates after all:
   1,589 of a run's 1,829 reads were that one lookup. A walker needs no hashes, so now only a change to a directory's own names counts.
   A deferred update does not count at all, since the overlay shows it until it is saved.
2. **Threads waited for each other's syncs.** After an update, nothing in the lease was shown until its receipt was on disk. Now that holds only for the paths that it changed.
3. **Each hard link emptied the cache,** as a file's other names are listed in the registry, which a lease does not hold. Cargo made 156 links. The device now searches the leased tree
   for the names, by the directories' counts of links. If it finds as many as the entry says, the result is exact. Otherwise it reads, as before.
4. **A mount lost races against itself.** It does not learn the version that its own `chmod`, rename, link or deferred creation makes. The next save was taken for overtaken: it asked who had
   the file's turn, copied the whole draft, and encrypted it again. It now looks the version up, which a lease answers, and goes on if contents and counts are the same.
   rsync went from 765 updates to 661. With `--writeback`, `cp` of 300 MB went from 4.7 s of the mount's CPU to 2.5, of which cause 6 is a small part.
5. **Lookups on the way were most of the kernel's requests:** 86% for `python -m venv`. See below.
6. **Cutting a large file is serial, and copied each byte three times.** Now it reads into the leaf's buffer, and the worker that encrypts makes the one copy. In `BenchmarkWrite` that step took
   2.2 to 2.7 s of CPU for 2 GB, and now takes 1.6 to 2.0 (three runs each). Most of the rest is the rolling hash, which stored files fix.
   And each new leaf cost a round trip to ask whether the servers had it, which under a random key they cannot.
7. **Each frame of the log of deferred changes described its types anew,** and each `close` read `/proc`. Those were 7% and 3% of the mount's CPU in one profile.

## Names that the kernel keeps

| option | |
| --- | --- |
| Timeouts as long as the lease's term, expired by notices at a recall | Needs a list of what was given, and a notice takes the directory's lock, which a waiting call may hold. Not built. |
| Timeouts of `--stale`'s duration, with no lease | The kernel refuses some calls on its own, and would do so even after an update by this device. Not built. |
| **10 ms, for directories only, and the lease is released 30 ms after the last** | Chosen. It needs one timestamp, and a busy writer asks a hundred times a second for each directory. |

Requests went from 21,097 to 13,288 for untar, 22,253 to 12,427 for the clone, 22,315 to 8,776 for cargo, and 131,459 to 37,770 for the environment.
Another machine's save there waits up to 30 ms longer. A timeout can outlast the lease after a sleep or a stall, so it is only for `--writeback` with `--stale`, whose checks then apply. It was [later given to `--stale` alone](names-in-the-kernel.md).

## What is left

By default a call that changes something costs one round trip and two syncs of the device's journal, and nothing else. From 30 ms away, `cp` of 60 files made 122 updates and no read, in 2.49 round trips' time each.

- **Dropping the second sync under a lease** was not tried. After a power cut the device would have no proof of a save that it had reported.
- **Skipping a `chown` or `chmod` that changes nothing** would spare untar up to an eighth of its updates. But each must move the ctime.
- **Cargo holds a lock while it builds,** so `--writeback` defers nothing for it: 580 updates in either mode.
