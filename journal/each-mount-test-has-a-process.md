# Each of the mount's tests has a process of its own

**The problem.** A commit that had passed CI failed it in `TestAFileThatIsReachedWithNoLookupShowsItsNewestVersion`, with `ESTALE`.
The mount rightly says that if a file is still open at an older version. The test had closed it.

There were two suspects. The kernel sends `RELEASE` after `close` has returned, and an open waits only 100 ms for that.
Or another test had forked: until its exec has ended, a child has all the descriptors of the process, and exec saves each unsaved file among them.

| the test's loop, at a load of 20 to 120 on 32 cores | opens | `ESTALE` |
| --- | ---: | ---: |
| alone in its process | 10,071 | 0 |
| alone, on two cores with 16 busy loops | 2,007 | 0 |
| beside the tests of nine files | 1,475 | 0 |
| beside a writer of 2 MB who forks before closing | 2,830 | 0 |
| beside a writer of 48 MB who does not fork | 1,964 | 0 |
| beside a writer of 48 MB who forks before closing | 1,954 | 3 |

So a child whose exec is slow is enough, and a late `RELEASE` was never seen. The first guess, that any fork would do, was wrong.
A mount whose worker stalls for over 100 ms with a `RELEASE` in hand could still refuse such an open. It would not show a wrong version.

**Options.**

- Keep such tests out of `t.Parallel`. About twenty comments did that, and any test with a descriptor could be next.
- Hold `syscall.ForkLock` while a file is open. Tests start their own children with files open, on purpose.
- Deal the tests out in `.ci/shards`. Plain `go test` would keep the fault.
- **Chosen:** `TestMain` starts the test program again for each test (`lab/isolate`), and subtests run one at a time. A new test needs to know nothing.

The tests that ran alone now run side by side, so plain `go test` of the package took 118 s where it had taken over 240, on a busy machine.

**The same cause elsewhere.** A child also holds a stopped node's listener, so a test's restart could meet `EADDRINUSE`. That was found by reading, and it now waits.
The locks on a home already wait, so a child only delays them.

## A shorter CI

It took 1,262 s: 65 for the checks and the release, 360 for the tests, 169 for S3, 383 for the race detector and 285 for the scenarios.

- The stores for S3 are in memory, where they took 1 GB at most. The release and all test packages are built beside them, at the lowest priority.
- A wrong guess: that only a busy disk silences a store. In memory, but short of CPU, Ceph failed `TestConformanceOfS3` just as it once had in CI.
  Probably a small request waited behind the hundreds of other tests. With three tests at a time it passed beside a build.
- The tests of `lab/abuse` (269 s) and `server/ledger` (188 s under the race detector) ran one after another, on about one core. Each is now dealt out to three processes.
- Eight packages run at once on 32 cores, and not six. Sixteen scenarios do, and not eleven. They take 2,861 s in all, and the longest, of 66 s, used to end last.
- Not tried: timed stages side by side. Too many packages at once [have failed 18 tests](bugs/ci-failed-on-a-busy-host.md) before.
- Not taken: the race detector's temporary files in memory. The longest test of recovery took 42 s in place of 54.

Each scenario now has its own namespace of mounts. Another's `unshare` used to copy its mounts, which then outlived their `umount`.
