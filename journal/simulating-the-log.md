# A deterministic simulation of the ordering log

2027-01-05. `node/order` adds rules of its own to Raft, and its worst bugs had been found by reading
([rejoining](rejoining-with-an-old-disk.md), [fewer hops](fewer-hops.md)). Its random fault test runs in real
time, takes about 20 seconds for one cluster, and cannot repeat a failure.
[testing.md](../internal/lab/README.md#simulating-the-ordering-log) has the commands for the simulation.

## Options

Only the last was built. The others were weighed on paper.

- **`testing/synctest`** gives a false clock with no change to the code. But the runtime still chooses among
  goroutines and among the cases of a `select`, so a seed would not replay.
- **Calling the log's handlers from an event loop** is the cheapest to run. But the loops that dial, stream and write
  would be imitations, and one of the old bugs, the overtaken connection, was in just those.
- **A host interface** (`host.go`) through which the log starts goroutines, waits, tells the time, dials and opens its
  files. The simulation runs each goroutine as a coroutine (`iter.Pull`), one at a time. The log keeps its channels
  and contexts: after each event the scheduler looks at those that the same process waits for, which is 13% of the time.

Raft draws its election timeouts from `crypto/rand.Reader`, so the tests replace that. Schedules therefore run one
after another in a process, at 9 to 12 ms each, for about six simulated seconds. The profile is flat.

These are stand-ins, and not the real code: TLS and framing, `wire.Stream`, the files of `wal`, and the Machine.
A goroutine is never interrupted between two waits, and a send never blocks. No schedule has `TrustDisk`, a
removed node, a large item or two bad disks at once.

## Random faults were not enough

Each old bug is put back by a small edit, and a seed counts if it fails with the edit and passes without. Of the first
20 edits, random faults alone found 7 within 2,000 seeds each. The forgotten acknowledgement, the three wrong
farewells, counting any quorum's word and the overtaken connection were all among the 13 missed. So a third of the schedules
begin with one of eleven scenarios, which steer towards a danger and leave timing and roles to the seed. With its own
scenario each of the 20 is found within 330 seeds, and most within 6. The scenarios were written with the bugs in
mind. They show that the checks can see such bugs, and not that chance would find the next one.

Two scenarios at first missed their bugs through wrong guesses. A killed leader's connection closes right behind its
last entry, so the follower forgets the leader before it can count: that bug needs a loss of power. And a leader that
hears from a returning voter makes an entry for its fence, which raises the floor and so hides a wrong farewell.

## What it found

| first seen | bug | fix |
| --- | --- | --- |
| 17 of 1,500 seeds | A node that had lost its vote held the only copy of an entry, but had compacted those before it. The cluster waited for good. | It offers a snapshot. |
| 3 of 12,000 | A new leader took a dead voter for a working one, on its messages from an earlier term. It then took a drained node's vote, which left no quorum. | Only answers in the leader's own term count. |
| 1 of 20,000 | A learner writes no entries, so one that crashed as it was made a voter looked wiped. With one disk really wiped, three voters waited for good. | A learner writes one entry before it offers to vote. |
| 1 of 355,000 | A node that did not know it had lost its vote was elected, and made an entry that nobody else had. After a power cut that entry set a floor that no voter could reach. | The log of a node that is wrong about its own vote sets no floor. |
| 2 of 355,000 | A new leader that did not know a removal was committed had its first entry acknowledged by the removed node alone. When the leader lost its disk, the survey missed that committed entry. | That node's votes and answers are not counted, where the quorum is as large without it. |

Only the last is a matter of safety, and the entry is always an empty one, since no item follows an uncommitted change.
But a node that had committed it could not have followed the log again.

The first fix for it ignored only the acknowledgement, and passed all other tests of the package. The simulation failed
about one seed in 1,000 with it: the removed node kept in office a leader that could not commit, and a restarted voter
could then pass no fence and start no survey.

One check was wrong. It demanded progress whenever a quorum of the voters was up after healing. But a leader may change
the voters just after one has answered it and died, and cannot know better. That alone is now excused: the dead node must
have reached the term of the change. The second bug above is still caught. Seed 303513 later showed the same with
a change that was not yet committed, but that any possible leader held, so the excuse covers that too.

## What was run

After the last fix, seeds 0 to 399,999: 2.4 million simulated seconds, 3.1 million starts, 257,000 bad disks, 1.3 million
elections and 265,000 changes of voters. None broke a rule of safety. The only failure was seed 303513, which passes with the corrected check.

Seeds 400,000 to 999,999 then ran on `0d9705c`, whose excuse for a stall is narrower again. Four failed, and none is fixed:

| seed | failure |
| --- | --- |
| 428868, 887553 | a node may vote though it lacks an entry, which breaks a rule of safety |
| 465769, 467650 | no progress after healing |

    go test ./internal/server/raftlog -run 'Simulation$' -v -sim-first 428868 -sim-count 1 -sim-story

The first two tell one story. A restarted node believes that the voters are itself and one other, whose disk has just been lost. Its survey ends with
that one's answer, and so misses a third node that holds later committed entries. Both happen while the voters change between two and three.

After those were fixed, seeds 0 to 283,999 ran again, and the four above passed. None broke a rule of safety. Three made no progress, and led to [a fix](bugs/a-stopping-leader-gave-up-too-soon.md).
The code changed three times on the way, so only the seeds from 212,000 on ran with all of the fixes. At 9e845ef the whole million ran. None broke a rule of safety, and [two missed a limit of 200 ms](bugs/a-learners-save-was-slow-after-a-snapshot.md), which has been fixed since.
After that fix and [the others of its review](reviews/reviewing-the-log.md#running-what-had-only-been-read), seeds 0 to 123,999 passed, as did every seed named here.

## What is still open

On paper the last bug has two relatives, which no schedule has shown and which are not fixed. A new leader may still
commit its empty first entry on too few of the new voters if three are becoming four, or if it is itself being removed.
If one holder then loses its disk before anything else is committed, and the survey does not learn of the entry from another,
the entry is lost. No item is, but a node that had committed it needs an empty disk to rejoin. Demanding more
acknowledgements would close this, but one dead voter could then stop the cluster.
