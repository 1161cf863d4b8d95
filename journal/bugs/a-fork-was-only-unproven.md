# One exchange of notes left a fork unproven

Date: 2027-01-05. Status: its fix is replaced by [pins](../pins.md). Fixed, except for copies of a home.

## How it showed

The servers forked Bob and refused his seal. His mount served a stale file, and with the servers silent both notes gave "unproven".
The same went for a program. Two devices were given one exclusive lock in this way, even with `settings seal always`.
Who first found this bug was not recorded; reviewers of the defences against hostile servers, and the cluster's recorder, reproduced it at commit 17496af.

## The cause

Only commands and reads in protected directories [sealed first](../sealing-first.md). A result that is given out before its seal leaves no counter
that the other branch lacks, so the two notes look like those of an honest, slow cluster. A lock ignored the setting, and the setting turned leases off.

## The fix

No result is given out until its seal is acknowledged, and that acknowledgement is on disk. Without the sync, a power cut would take the proof out of the note.
That covers reads, saves, refusals, locks, and reads that are too large. `settings seal auto` keeps the old behaviour, and its help says what that gives up.

Leases stay on, and so does `--writeback`. A read from the cache takes no round trip, under two new rules:

- A term starts only once its grant is sealed. That goes for every renewal, and for locks. The renewal's own counter is not enough, since the servers
  can order it on both branches, and decline it on one.
- What the holder has itself changed is served only once that update's result is sealed. The update may be void on the other branch.

`model/lease.pml` has both rules. With them, no read from one side of a fork comes before its seal, in 6 million states. Without either, Spin finds one.

## The tests

`TestNoResultIsGivenOutUntilItsSealIsOnDisk`, `TestALockIsNotHeldUntilItsGrantIsSealed`, `TestARenewedLeaseServesOnlyOnceTheGrantIsSealed`,
`TestTheCacheShowsItsHoldersUpdateOnlyOnceThatIsSealed`, `TestAnAnswerFromAMadeUpHeadIsNeverGivenOut`, and the scenarios
`mount-fork-is-only-unproven` and `one-exchange-leaves-a-fork-unproven`. The campaign now fails on a split that an exchange leaves unproven, unless vouchers collude.

Some tests are about unsealed results, and choose `seal auto`: `TestAMadeUpHeadCannotBeLivedDown`, `TestAnUnsealedReadsHeadIsWrittenDown`, and the two in `client/seal_test.go`.
`TestLaterOperationsDoNotPutOffASeal` and `TestAWithheldPickStallsTheDeviceEvenAfterARestart` ask for no seal in the calls that they expect
to be held up, or the seal alone would explain that.

## What it costs

Each operation takes one more round trip, and two more syncs of the journal. Those that wait together share them. A holder signs two seals for each renewal.
These are medians of three runs of 300 lone operations on three nodes, at a load of 90 on 32 cores (`go test ./client -run - -bench SealFirst`).

| | `seal auto`, with reads synced | the default |
| --- | ---: | ---: |
| a read | 2.9 ms | 4.5 ms |
| a small save | 6.4 ms | 6.5 ms |

The machine was too busy for those to mean much. On a quieter one, with one sync fewer, a read went from 0.9 to 3.3 ms and a save from 2.3 to 5.2 ms.
At the peak, with 1,000 users on one machine, the p99 of reads went from 20-80 ms to 250-606 ms with nothing failed. That too was without the second sync, and without leases.

## A copy that knows itself

While only copies made declarations, a forked copy showed by that count, if the other branch had no new copy. That was lost when
[every structure became a declaration](a-fork-was-called-consistent.md). It is now the other way round: in a small team, the first structure of a copied home is the only one that is *no* declaration.
The vector already counts those, as the sum of the devices' counters less the declarations. That number cannot fall along one history, so a note in which it is higher than in a later one proves a fork.
Replay is unchanged. A home knows itself for a copy as it once did, by the identity of its journal's file and of its machine.

`TestOneExchangeProvesTheForkOfACopy` and `TestOnlyTheFirstStructureOfACopiedHomeIsNoDeclaration` show it. The cost is one more seal in a copy's first operation, since "consistent" needs a declaration.
`TestNotesNeedAServerOnceDeclarationsAreNoLongerCounted` made up a vector with more declarations than structures, which now proves a fork. It now raises their author's counter too.
With more than 64 devices, ordinary work raises both counts, and such a fork stays unproven until a server answers.

## What is left: copies of a home

Since this was written, [trails](an-unattended-jobs-note.md) prove such forks within their reach. What follows holds beyond it.

Two copies share a counter. If one is forked and the other then signs as many structures on the main branch, a colleague's vector covers the forked copy's.
The verdict is "unproven", and the colleague finishes nothing until a server answers, which raises the alarm. `copied-home-fork-is-only-unproven` demands that.
There the original is the one that is forked, and it cannot know that it has a copy.

The same goes for a home or a process that is rolled back. A fork between devices that have no copies is always proved, however many others have worked.

This cannot be mended while devices jump over epochs. Let Bob's home be at counter n, and let it be copied. Compare two worlds:

1. Bob seals with n+1, and writes his note. The copy then goes on from that structure, and signs up to m.
2. The servers put Bob's seal on a branch of his own. The copy uses n+1 on the main branch, and signs up to m.

Bob's note is the same in both, and he has heard nothing since. Alice jumps from before n+1 to after m. In both worlds she is sent one vector, one table, and hashes of
subtrees that cover the epochs between. Only those hashes differ, and to open them takes a path from Bob's epoch to her head. Bob cannot have that, as her head was made later.
She cannot have it either, since she did not know which of the epochs a note would name. So neither can say "forked" in the second world without saying it in the first, where nobody has lied.

To tell the two apart for any of k structures that she has jumped over, she must hold something about each of them. Her memory has to answer k independent questions of the form "was it this hash?", each wrongly with a
chance of under one in 2^b, and that takes about k times b bits. That is the cost that jumping exists to avoid, and the servers and the copy choose k. What is cheaper only narrows the gap:

| she could also keep | why that does not settle it |
| --- | --- |
| the hash of each recent header | It takes 32 bytes an epoch in every device's replies, and the servers can add empty epochs until the note is older than any such window. |
| her earlier vectors | One of them shows the fork only if she worked before the other copy did, and the servers choose that order. |
| every declaration, with its counter | It grows with each run of each device, and an idle device must fetch all that it has missed. |
| a counter for each run | The vector grows with each run, and a process that is rolled back is one run twice. |
| 1,024 counters that runs share at random | This was built as a trial, and passes the scenario. But later runs cover the forked one's counter. |

In that trial, 40 of 40 forks were proved after 4 other runs, 36 after 100, 19 after 1,000 and 8 after 2,000. It also moves every device's slot, so no existing history or home could be read.
It was not kept.

So give each machine or job a device of its own.

## A second reader

Somebody who had written none of this checked the argument, and found its conclusion sound. A larger note does not help, and nor do more messages: what is missing is in neither device's memory.

One step needed mending. In the first world above the copy takes over from Bob's structure, which a history could record, and Bob knows that he has signed nothing since. So take two worlds in which
nobody takes over. In one, Bob's disk is cloned just after his seal, and in the other just before it, with the seal on a branch of its own. Neither Bob nor the clone can know when that was, or that it happened.
All that Alice is sent then differs only in hashes, and the count of k times b bits stands.

To record where each copy that knows itself began would pass the scenario, whose copy is made with `cp`. But it would raise a false alarm in the first of those two worlds, and a second job from the same
image would cover the record. It was not built.
