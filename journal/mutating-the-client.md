# Mutating the device and the client

2027-01-05

## The problem

Mutation covered the core, where tests take milliseconds and never fail by chance. `device` decides whether a check
is made at all, and `client` what is encrypted for whom. Their tests run clusters, take minutes together, and depend on
clocks. The tool ran a package's whole suite for each mutant, and counted any failure, or a minute's silence, as a catch.
On a busy machine a slow test could then pass for a catch.

## The tool

| choice | what else was weighed | why |
| --- | --- | --- |
| Each test first runs with no mutant, and logs each clause that had the other value. A mutant gets only those tests. | Coverage by lines, on paper. | Every test passes `if err != nil`, and few take the branch. A mutant that no test reaches costs no run. |
| A catch is a failure with the mutant, a pass without it in the same time, and a second failure. | One failure, as before. | In the second run a new test of ours failed on 6 machines of 32 with no mutant, and was found unreliable 9 more times. Each could have been a false catch. |
| The clause is still evaluated, and only its value is replaced. | Skipping it, as before. | Skipping a call with an effect is caught for the effect, and says nothing of the check. |
| All of `a && b` in a branch is a mutant too. | Only its clauses, as before. | Those make a check refuse more, and none takes it away. This showed that nothing tested a leaf of an impossible size, or evidence of a split across generations. |
| Tests of other packages get two minutes for each mutant, the quickest first. | All of them, on paper. | The limit can only make a mutant survive. |

With `-share`, a whole run takes about five minutes on 32 virtual machines of 8 cores. Half of that is building and the
runs with no mutant, which each machine repeats. It was never run whole on one machine.

## The runs

| | mutants | surviving | in `device` | in `client` | in `state` |
| --- | ---: | ---: | ---: | ---: | ---: |
| before any new test | 3,567 | 1,293 | 611 | 536 | 80 |
| with most of them, whole conditions, and the tests of five more packages | 3,934 | 1,093 | 507 | 487 | 45 |
| the last, at f0f5a0c | 3,966 | 1,038 | 486 | 473 | 36 |

The code changed between the runs, so they do not hold the same mutants. The last in full:

| package | mutants | caught | harmless | surviving | of those, a bare test of `err` | of those, never reached |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `codec` | 31 | 28 | 3 | 0 | 0 | 0 |
| `format` | 119 | 112 | 4 | 3 | 0 | 1 |
| `tree` | 185 | 155 | 6 | 24 | 1 | 4 |
| `state` | 641 | 595 | 10 | 36 | 0 | 14 |
| `proof` | 8 | 8 | 0 | 0 | 0 | 0 |
| `verify` | 589 | 572 | 5 | 12 | 2 | 5 |
| `content` | 131 | 124 | 3 | 4 | 1 | 2 |
| `secret` | 30 | 29 | 1 | 0 | 0 | 0 |
| `device` | 1,111 | 616 | 9 | 486 | 97 | 203 |
| `client` | 1,121 | 645 | 3 | 473 | 167 | 318 |
| all | 3,966 | 2,884 | 44 | 1,038 | 268 | 547 |

Among the checks that could be removed with no short test failing, and that now have one:

- Nearly all of the device's side of spot checks: the alarm, the stall, and the picks that outlast a restart.
- That the cache is silent while a seal is overdue, that a lock is no lease, and that an ancestor is the right directory.
- That a link is seen in its chain before it is called saved, and that nothing is rehearsed under outdated keys.
- That a void update of the slow lane stops those behind it, and that nothing is signed once its caller was told of a failure.
- That a colleague's unproven note, and structures that were given up, are as they were after a restart.
- That saving again after a recovery keeps a file whose copy failed, and removes no tree.
- That a jump which leaves out an amendment is rejected, and that the meter stops a change to hard links at any step.

## What was found

No survivor was itself a bug, and one clause was needless (`i > 0` in `State.LookAll`). The runs with no mutant found more.

`TestAttacksAreCaught` failed on 2 machines of 32, in both of the first two runs: once the attack had stopped, the next read still gave
"tampering". The first guess was a last lie still on its way. A trace showed none: the read failed 0.3 ms after it began. `failAll` woke
the callers of signed reads first, and then failed the reads that had gathered, which takes another mutex. A woken caller could add
its next read in between. The order is now the reverse. The test is unchanged. Its attacks named `alter` and `quick`, run twelve at a time
on 8 cores, failed 9 times in at most 1,536 runs before, and never in 1,504 after.

`TestAStrangerStopsNobody/unfinished_frames` failed once in 64 runs with no mutant, with two tests to a core: a newcomer's first save
timed out. [The attacker had filled their common run queue](bugs/a-stranger-shared-its-victims-run-queue.md).

## What is left

The survivors were read once, and tests were written for those that looked worst. The rest are not called harmless, for nobody has shown
that they are. These matter, and have no short test:

- `Client.succeed` refuses servers that do not show the head which the administrator chose.
- `Device.chained` checks a path that was protected only later, and `Device.Trace` the oldest version that is kept.
- `ancestry` distrusts changes from an earlier generation, and knows a save that survived.
- Several branches of `carryOver`, such as a thief's renaming of users, and rules that name groups.
- `Client.ViewOf` starts again when the keys change, and `ApplyInParts` splits no conditional removal.
- In `state`, the limits on the cost of a page, and several on the search for leases.

## Wrong guesses

- The tool ends a process that uses over 2 GB, and first measured Go's heap. A node sets more than that aside as it starts, so tests of
  the command line failed with no mutant. It now measures what is resident.
- A new test expected the removal of a reader to take a lease's term. The reader may hear of it and let go in 20 ms. The test now cuts the
  reader off, and asks what is left of its lease.
- A sweep of the meter found an update that cost 36 KB more than it was allowed. It had applied: its edits to the registry are made a
  second time after the last reading of the meter. The test now bounds only what a refusal costs.
