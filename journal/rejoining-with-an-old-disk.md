# When a restarted node may vote

Raft assumes that a disk keeps what it was given. Ours may come back empty, old, torn or with flipped
bits, and a lost entry looks to clients like an attack. An old copy of a disk is a valid disk, so no check
on the node can find it. Every start is therefore treated alike: the node gives no vote and no
acknowledgement until one of two things has happened (`internal/server/raftlog/rejoin.go`).

- **The fence.** With a leader at work, the node follows as a learner until it holds an entry that was made
  after it started and committed without it. That also settles the leader's stale idea of the node's log, on
  which etcd's library panics or stalls: the node is past anything that it once acknowledged.
- **The survey.** With no leader, it asks the others for their terms and last entries, moves to an unused
  term, and votes for no log that ends before the furthest that it was told of (the floor).

## Exactly when the cluster waits

A survey needs an answer from every voter. After three seconds it makes do with fewer, if the silent voters
plus the bad disks (those known to be empty or damaged, and at least one) are fewer than a quorum.

| voters | goes on | waits |
| --- | --- | --- |
| 1, 2 | all restart | while one is down |
| 3 | one restarts while the others run; all restart; one is down and another is stopped in good order | one is down and another crashes |
| 4, 5 | any restart with at most one down | two are down and another restarts |

It also waits if a quorum of the disks is empty or damaged, or if some node has applied more than any log
holds. The first start needs all founding voters. `TrustDisk` lets an operator end a wait, at the risk of
losing entries. A dead voter is replaced after ten seconds if there is a learner, and no longer counts.

What is not survived:

- Every copy of an entry going back at once, as when all disks are restored. Clients catch that.
- Two old disks at once, while the third holder of an entry is silent for three seconds. Always waiting for
  all voters would close this, but then five voters could not recover from a power cut that killed one.
- A disk from when its node was the sole voter, if it knows of no other node or hears none for three seconds.
- A wiped sole founder that is given only the founding list of nodes. It takes itself for a new cluster.
- On a single node, a flipped bit in the very last record. It cannot be told from a torn write.
- The loss of one empty entry when the leader and the voters change together: see [the simulation](simulating-the-log.md#what-is-still-open).

## A forgotten acknowledgement

Going on without one of five voters first lost an entry. The silent one was a paused leader, which held the restarted
node's acknowledgement of an entry that nobody else had. It woke, got a second from a voter that had just answered the
survey, and committed; the other three elected a leader without that entry. The random faults never met this. It was
found by reading, and `TestAForgottenAcknowledgementCommitsNothing` then failed 3 times of 3. So a survey that
leaves a voter out now has two rounds: the others are asked to move to a new term, and only answers from there count.

## Three voters, one of them down

A is up, C is silent, and B comes back. Can B's restart be known to be innocent?

**Not after a crash.** Suppose that A was merely cut off at that moment, B and C went on saving, and B now has a
copy of its disk from the moment of the cut. A and B see exactly what they would see after an innocent crash.
A boot id does not tell the two apart, as the copy can be put back within one boot. A counter kept outside
the data folder goes back with a snapshot of the machine. So they wait, and the log, `cluster status` and the
web page name the node that they wait for.

**After an orderly stop, yes** (`farewell.go`). B's last act is to tell the leader where its log ends. That is
a fact about B which is not on B's disk, and the leader can see for itself whether B has taken part in
anything since. B's next process may then have any disk at all. Three versions of this failed on paper:

- Telling both others. B can return through one, save with it, and later use the farewell that the other holds.
- Telling any one voter. A follower can acknowledge B's fence without learning that it was committed.
- Not tying it to one process. B can finish a survey on the leader's answer, and then save with C alone.

Random faults on three nodes, added to test this, failed 3 runs of 24 for another reason. A drain could leave
one voter for a moment, and a bad disk then lost entries. A draining node now keeps its vote until its
successor has one. And a disk that says "sole voter" gives the other nodes three seconds to say otherwise.
The same 24 runs then failed once, safely but for good: the entry that took a node's vote was only on that node
and on the leader, which lost its disk. No voter could reach the floor. A node without a vote now hands its
committed entries to a voter that is below its floor. The first version of that stalled 6 of the 24: the
receiver took the giver for a leader, and refused its vote to anyone else. With that mended all 24 passed, with
986 orderly restarts, 416 of them onto an old or empty disk, and so did 24 runs on 4, 5 and 7 nodes:

    go test ./internal/server/raftlog -run RandomFa -fault-runs 24 -faults 80

## Options

Rejoining under a new identity only helps with a disk that is visibly empty. Asking a mere majority is the
obvious rule, and is wrong. These were built by editing one condition, and run against the package's tests:

| rule | tests that fail |
| --- | --- |
| vote at once, as plain Raft does | bare majority (4 of 4), random faults (3 of 3) |
| a survey of any majority | bare majority (4 of 4), four of five restart |
| a full survey, but no floor | floor outlasts its holder, four of five restart |

A wrong guess: the first version counted each node below its floor as a bad disk. Two of three such nodes
then kept the one good node from finishing its survey for ever. The floor test found that.

The first `TrustDisk` skipped the survey altogether (commit 9ec1e80). Left on by mistake, it would have made
any old disk dangerous. Now it only cuts the wait short, and still respects whoever answers.

## What was run

    go test ./internal/server/raftlog -run Random -fault-runs 45 -faults 100

Clusters of 4, 5 and 7 nodes in one process, over TCP, under load: 3,764 overlapping faults (1,139 bad disks,
one at a time; 1,110 kills and restarts; 780 partitions; 365 pauses; 370 drains), which caused 1,639 elections
and 1,182 snapshots. In 225,771 entries none was lost or contradicted. A kill here does not drop unsynced
writes; cutting the log short stands in for that.
