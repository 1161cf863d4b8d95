# What a request of the kernel's costs

Date: 2027-01-10. Status: current. The targets for reading trees are missed.

**Problem.** The mount had never been timed beside MooseFS in all modes. With `--writeback --stale 1s` the goals are half of its time for untar, `git clone` and warm reads, and the same time for `rm -r`.
One run on a quiet machine gave 0.6 for the first two, 0.8 to 1.0 for reads, and 1.9 for `rm -r`.

**How we knew where to look.** A FUSE loopback with no server took 0.44 s for a warm `grep -r`, and so did we. We logged each request with its time in the mount. That `grep` makes 9,100, and they take 12 µs each on average.
The other 35 µs are the way there and back: on a virtual machine, waking a halted core costs about 10 µs for the waker, and more for the woken.

## What was built

| change | what it does alone |
| --- | --- |
| The next worker naps while another lingers. It used to sleep on the device, so each caller woke it for nothing | Warm `grep -r` on a default mount: 0.49 s before and 0.44 after, `git status` 0.44 and 0.39 (medians of nine). The ranges overlap |
| Under `--stale`, a lookup lends the kernel a closed file's attributes for 10 ms | `grep -r`: 8,700 requests before and 6,300 after. `git status`: 4,400 and 3,200 |
| The queue of deferred changes waits 20 ms between updates, unless somebody waits for it | Round trips of untar: 770 before and 106 after. Of `rm -r`: 370 and 52. Each update had held up the next lookup for its sync |
| Opening a directory takes no new view where a lease serves | 200 commits of SQLite under `--stale`: 1,430 round trips before and 840 after |
| The first write of a file reads `/proc` with three system calls, and sleeps only after eight tries | Not measured alone |

All of them together, with `--writeback --stale 1s`, in turn on a quiet machine of 32 cores. A cell is the median of three, with the worst in brackets.

| seconds | `bf31d017` | after |
| --- | ---: | ---: |
| untar | 2.64 (2.68) | 1.88 (2.06) |
| `git clone` | 2.52 (2.72) | 1.95 (2.03) |
| `rm -r` | 1.02 (1.05) | 0.63 (0.65) |
| warm `grep -r` | 0.50 (0.51) | 0.35 (0.39) |
| warm `git status` | 0.26 (0.31) | 0.22 (0.24) |

[The manual](../docs/mount.md#how-fast-it-is) has the times beside MooseFS.

**Why attributes can be lent.** The name is not, so each call with a path still makes a lookup, which is fresh and which an alarm fails. But of two answers that are under way, the kernel keeps the first to arrive, which may be the older.
So the mount remembers what it has lent, and has the kernel drop that before it gives anything else. A default mount lends nothing: `stat` of a file that is bound elsewhere makes no lookup.

## What lost, or was not built

| idea | |
| --- | --- |
| An idle thread that keeps the caller's core from halting | No gain: 0.47 to 0.58 s against 0.46 to 0.58, with `chrt -i` on a busy machine. So the cost is mostly the waker's |
| The mount on the caller's core | With both pinned, 0.31 s against 0.48 in one try, and slower in a later one. Unpinned, the kernel moves the caller to an idle core, unless the worker has the policy `SCHED_IDLE`. Only root can leave that again, and a worker that has it can starve. Not built |
| No request for the `close` of a reader | That request is what ends a process's `fcntl` locks |
| Files' names from `READDIRPLUS` | With both name and attributes lent, `stat` asks nothing, also during an alarm. With the name alone, one request takes the place of another |
| A cheaper lookup | It takes 45 to 65 µs under `--stale`, in cold caches. The lease's answer is 29% of that, the view's 9%, and nothing else over 5% |

**What stands in the way.** `grep -r` still waits three times for each file and seven times for each directory, about 5,000 times in all. At 45 µs for the way alone, that is already half of MooseFS's time.
