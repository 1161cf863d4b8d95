# Two tiers of tests, and clusters in fake time

Date: 2027-01-10. Status: current, but [one queue](one-queue-for-ci.md) has replaced the stages of CI.

**The problem.** On two cores `go test ./...` took 52 minutes and failed. It used about 3,000 CPU seconds, where ten minutes on two cores hold 1,200.
And its clusters ran against real deadlines, which a starved machine misses. CI took 28 minutes on 32 cores.

All times below are from a machine that was busy with other work, so only large differences mean anything.

## Fake time

About 600 tests of clusters now run under `testing/synctest`, on a network in memory. The program has two hooks for this, in `dial.TCP` and `elapsed.Now`.

| question | chosen | instead of |
| --- | --- | --- |
| How does a test opt in? | `func TestX(t) { faketime.Test(t, testX) }` | Wrapping each body, which changes every line of it. Wrapping all tests in `TestMain` needs `unsafe`, and would catch tests that cannot run so. |
| How does code know that it is in a bubble? | Its `time.Now` has no monotonic reading. | A switch for the whole process, as in the trial. Real and fake tests could then not share a package. |
| What of package variables that read the clock at start-up? | The bubble first sleeps from the year 2000 to the present. | Editing three packages. |
| What does CI run? | Both: the slow tier runs the same tests in real time, on real sockets. | Fake time alone. Work takes no time there, so it hides races with timers. |

Each of 822 candidates ran once in a process of its own. 721 passed unchanged, and 13 used more than 3 s of CPU. 88 hung or failed, for these reasons:

- the test pauses a node by holding a mutex, and a wait for a mutex stops fake time;
- listeners take reports by UDP;
- a helper dials a real socket, calls `t.Run`, or leaves a goroutine blocked.

Those stay in real time. So do all that can reach a pause by mutex, though some passed, and all of `device`, whose tests hardly wait.
In `client`, 326 tests in fake time took 97 CPU seconds and as long on the clock, with their files in memory. In real time, its 400 tests took 518 CPU seconds and 2,376 s, summed over the tests.
Most of that CPU was in 47 long tests, so fake time removes the waiting, and only the slow tier removes the work.

Two mistakes showed only once whole packages ran:

- The shared zstd encoder makes its channel at its first use, so it belonged to the first bubble, and the second died. `inproc` now has it made beforehand.
- Replacing tests' listeners on 127.0.0.1 with `loopback.Listen` changed their hosts in real time too, and a test of peers that find each other hung. `faketime.Listen` keeps the host.

## The slow tier

A test moved if it mounts, runs a campaign, an attack or a search, or by itself took over two or three seconds of CPU or of idle waiting. Most tests of the command line moved too.
They are marked with `skip.Slow`, not with a tag on their files, since files share helpers. No assertion changed, and a list of all tests' names before and after each commit lost none.

The fast tier has not yet been timed on two cores. On 32 busy ones it passed in 251 s and 1,110 CPU seconds, with linking and vet, before some 60 more long tests left it.

## CI is still slow

The aim was 15 minutes. These are the stages, run in turn:

| stage | seconds | CPU seconds |
| --- | ---: | ---: |
| lint | 64 | 820 |
| S3 stores, beside the release and the compiler | 196 | 1,530 |
| tests | 261 | 3,010 |
| race | 361 | 5,370 |
| scenarios, with those that run alone | 778 | 3,210 |

That is 14,000 CPU seconds, or over 7 minutes of 32 cores that are never idle. We guessed that the stores and the scenarios mostly wait, and started them together with the builds.
The machine was then saturated for six minutes. All scenarios passed, as did the fast tier, but the tests of blocks on Ceph took 286 s instead of 118, and one missed its deadline.
So only lint has joined the stores, and only the fast tier shares the machine with the scenarios.

Not tried: the tests in real time beside the scenarios, which would save about four minutes, and the race detector in fake time, where sharing the machine would cost no deadline.
The scenarios that run alone take over four minutes whatever else is done.
