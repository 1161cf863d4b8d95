# A lock for each file, and its states

Date: 2027-01-10. Status: current.

**Problem.** One mutex guarded all nodes, and a write, a read and an `fstat` took it about 35 times between them.

**Our first guess was wrong.** We took it for no bottleneck: it is never held while waiting, and a profile of 16 writers on a busy machine gave it 4%. But a benchmark without a kernel did not get faster with threads,
and stopped at about the rate that 16 writers reach through one.

| option | |
| --- | --- |
| Each node's fields under its own mutex alone | All 285 sections would need a new argument. Many look at siblings, at a parent or at the table of locks in the same step. Not built |
| Sixteen mutexes by node, of which a section that spans files takes all | Lookups are such sections, and each would take sixteen contended locks a dozen times. Not built |
| **The one mutex can be shared, together with a node's own** | Chosen. A section that is left as it was still excludes everybody, so only the 30 on the way of reads and writes needed an argument |

Three runs in turn on a quiet machine of 32 cores, with and without this change alone. Each process writes 1,000 bytes again and again to a file of its own.

| | one mutex | a lock for each file |
| --- | ---: | ---: |
| writes a second, 16 processes | 84,000 to 87,000 | 144,000 to 171,000 |
| the same, one process | 26,000 to 31,000 | 23,000 to 31,000 |
| warm `git status`, seconds | 0.37 to 0.42 | 0.38 to 0.48 |
| `BenchmarkOpenFilesSideBySide`, µs with 1, 4 and 16 threads (one run) | 6.7, 8.1, 9.1 | 4.5, 3.1, 5.6 |

**What it cost.** `git status` has two threads, and hid that parallel lookups had become slower: a build with nothing to do took 1.0 s on a default mount, where an earlier run had 0.76.
Lookups take the mutex both ways, and Go's `RWMutex` sleeps at once where its `Mutex` spins. So ours now tries for a moment first. These are eight builds each, in two rounds on a busy machine:

| | one mutex | shared | shared, with tries |
| --- | ---: | ---: | ---: |
| seconds, median and range | 0.85 (0.69 to 1.01) | 0.97 (0.91 to 1.09) | 0.85 (0.79 to 0.97) |
| the mount's sleeps in four builds | 54,000 and 44,000 | 73,000 and 64,000 | 59,000 and 48,000 |

The manual's times are from before the tries, which have not been timed on the quiet machine.

**What stands in the way.** The benchmark still does not scale. Each section counts itself in one shared word, and each request registers with the mount's context and its list of calls.
While any program on the mount holds a lock, a write takes the whole mutex once, to be listed under that. Lookups take it as before.

## States

The last attempt found that the flags occur in most combinations. That was because they answer two questions. What becomes of the unsaved bytes if another machine saves first is one of
five states: `clean`, `editing`, `extending`, `appending` and `stuck`. Whether a save has been refused is apart from that, as is whether the file is new.
`state.go` has every change of state, and all that ends with a draft is one struct, which is cleared as a whole. Before, one flag outlived its draft.

## Checks afterwards

pjdfstest passed its 8,798 cases with `--allow-other`, by default and with `--writeback --stale 1s`. `TestContentsAgainstAModel` passed on 40 new seeds from 66000, and the mount's short tests under the race detector.
The mounts' recorder, which now also edits an image in place, held with seed 66031 on four workloads.

**With all workloads, seed 66032 broke one rule once in 19,367 calls.** A `close` failed with `EIO` for another program's lost lock, as it should, but no copy of its file was kept.
That program had closed a locked file 0.4 s before it began to write, while a node was being wiped. `keepIfBystander` took a draft for the lost lock's work if its writer had any lock at all,
even one that was not lost, or whose release was still under way. The logs leave no other cause, and `TestAWriterWhoseOwnLockIsNotLostGetsACopy` shows this one every time. `2f4f95cf` had it too.

Now a draft goes without a copy only if it is the work of a lock that is lost and still open. Two other places dropped a bystander's draft with no copy, and now keep one: taking a lock on its file, and a refused page of a mapping.
That page itself is not in the copy. We did not choose to copy every draft, since each lost lock on a database would then fetch all of it into the home.

The recorder as it was first written, with seed 66033, broke only its old rule "patience", once: an append failed just as its paused mount found a lock lost.
