# One queue for CI, and half the compiling

Date: 2027-01-10. Status: current. It replaces the stages of [two-tiers-of-tests](two-tiers-of-tests.md).

**The problem.** CI took 2,186 s on 32 cores, and the aim is 900. Its log showed 24,000 CPU seconds on a machine that was half idle.
The stages ran in turn and each ended in an idle tail. Two minutes of those tails were one package, `blockrpc`, which started last and only waits.
Four scenarios then took 321 s, one after another.

Every time below is from a machine on which other work, at a low priority, took from a fifth to all of the cores.

## The queue

`internal/lab/ci` runs every stage from one queue, the longest job first.

| question | chosen | instead of |
| --- | --- | --- |
| What is a job? | One test, if its package is long. Starting its program costs 0.02 CPU seconds, or 0.1 under the race detector. | Three shards of a package. Tests that are not parallel still wait for each other there. |
| When may one start? | While both the usual loads of the running jobs and the measured load are under 92%. The first two runs had 85%. | A fixed number. Jobs need from no core to four. |
| What keeps a test with a lease from being starved? | A session for each job, since Linux shares the cores among sessions first. | Leaving half the machine idle. |
| Where are the files? | On eight ext4 file systems in memory. | The disk, on which eight tests at once stood still for 30 s. Or tmpfs, which saved no CPU over ext4 in memory (92 s against 91), syncs in no time and reuses no inode number. |
| When do the lone scenarios run? | Last, side by side: 128 s. | In turn: 321 s. |

The first whole run took **1,230 s** and 21,700 CPU seconds. The second, after the changes to compiling below, took **1,159 s** and 19,400.
Neither had times for most tests, so both ended with a minute's wait for one. Each found one fault of the program.
The third had those times and the limit of 92%, and took **1,038 s**, while other work and the host still took a fifth of the cores. It failed on three tests after changes to `blocks`.
No run has had the machine to itself.

Mistakes:

- With a process for each test, every test of the command line asked the go command for the program. Eight did so at once, and each compiled it, for 85 CPU seconds.
  Their lock was on `TMPDIR`, which now differs between jobs. CI builds it once and passes its path.
- We let builds yield to tests. The race detector's build then took 386 s, and its long tests began only in the ninth minute. Both builds now come first.
- A test of 119 s whose time was unknown started near the end, and the lone scenarios waited a minute for it alone. They now start beside such a tail.

Not done: the tests that wait longest in the slow tier, for 85 to 150 s, still wait in real time. They use no CPU, and start early.

## Ceph fell silent

The stage `ceph` failed in three of eight runs. One of those was a test that needs no store, and the output of another was not kept. In the third, a node heard nothing from the store for five seconds, and rightly took it to be down.
Three tests ran at once, each with hundreds of requests in flight, against a Ceph with one disk. We ran the conformance test with Ceph and the test on one shared core, and counted how often a request saw the store silent:

| | for 1 s | for 4 s | the test's time on free cores |
| --- | ---: | ---: | ---: |
| as it was | 1,107 | 148 | 28 s |
| without Ceph's debug log in memory | 689 | 32 | 17 s |
| that, and one test at a time | 156 | 0 | not measured |

On that core all three still missed other deadlines. Ceph's store in memory gained nothing more (19 s), so it keeps its real one.
The two stages now run only the tests of `blocks` that use the store, one at a time. And the end of a run repeats why each job failed, since that may be all that is kept of its output.

## Compiling took longer than testing

On two cores with an empty build cache, `go test ./...` passed, in 2,215 CPU seconds. We expected to find slow tests. `-debug-actiongraph` showed otherwise:

| | CPU seconds | afterwards |
| --- | ---: | ---: |
| compiling our packages | 971 | 439 |
| running the tests | 711 | not measured |
| compiling the standard library and other modules | 188 | |
| linking | 140 | 135 |
| vet | 90 | about 77 |
| C code of zstd, which a machine with no C compiler leaves out | 84 | |

A package of 700 lines took 4.6 s to compile. The compiler builds every method of a generic type again in each package that can reach that type, even through private fields.
So each package that could reach a node built all of otter's cache twice, and Pebble's B-trees and maps.

| change | what it gains by itself |
| --- | --- |
| The tree's pages lost their otter cache, for other reasons. | about 2 s in each package that reaches a ledger |
| The blocks' otter cache is behind an interface. | 1.7 s in each that reaches a node: `inproc` went from 6.2 to 4.4 |
| Pebble's database, batches and iterators are behind interfaces. | 1.6 s in each that reaches a ledger: `tip` went from 3.1 to 1.6 |
| Two test files have moved, and a dead `TestMain` is gone. | 50 fewer packages to compile |

The last row has another cause. If a package has tests both inside and outside it, `go test` compiles again all that lies between it and the outer tests' imports.
For `format`, that was the whole ledger. This lists such packages:

    go list -test -deps -f '{{.ForTest}}' ./... | sort | uniq -c | sort -rn

## What stands in the way

- **The fast tier has still not been seen to pass in ten minutes on two cores.** With an empty build cache, on two cores of a busy machine, it passed in 901 s and 1,481 CPU seconds, where ten minutes hold 1,200.
  Compiling took 613 of those, linking 124 and vet 65, which leaves 680 for the tests.
  Its tests have no hot spot left: one takes over 7 s, and it has moved to the slow tier. In `client` a third of the CPU is system calls, mostly creating and syncing files. With `TMPDIR=/dev/shm`, half of its tests took 43 CPU seconds instead of 66.
  Putting only the clusters there lost ("Keep clusters in fake time in memory"): tests rename folders into them from their own, and a crash leaves the memory taken.
- **CI has about 19,000 CPU seconds of work**, which is ten minutes of 32 cores that are never idle. The lone scenarios add two. The race detector takes a third.
