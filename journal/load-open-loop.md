# Issuing operations on time

**The problem.** Latency counts from when an operation is due, so any lateness of the tool is charged to
the system, and the goal is a median of a few milliseconds.

**Tried**, with `BenchmarkOwnCost` (the peak for 10 s on a system that takes no time), one run each on a
32-core machine that had other work:

| the dispatcher waits with | median | p99 | CPU an operation |
| --- | --- | --- | --- |
| `time.Sleep` | 0.42 ms | 2.0 ms | 6 µs |
| `nanosleep` for the last 6 ms | 0.09 ms | 0.17 ms | 14 µs |

Go's timers wake in whole milliseconds when the process is idle, so they batch well and are late. The
kernel's sleep is kept: 8 µs more is 2% of what a client costs. The loser was the one-line change of
`nap` to `time.Sleep`, and is still what systems other than Linux get.

The rest was decided without a contest. The trace is parsed before the clock starts into records without
pointers; workers keep their stacks and deadlines; answers are judged afterwards. Planning one share in
sixteen of 12 million files and 9 million operations takes 18 s and 720 MB.

**What the first runs found.** 4,000 clients hold about 12,800 open files, and each could come to hold two
more for every node, since block connections were never closed. They now close after 10 s without use.
