# Reviewing the fixes of the log, founding and membership

Someone who wrote none of these fixes read them, checked the tests that they changed, and tried the cases that they had left open.

| finding | state |
| --- | --- |
| [A sole founder whose whole folder went back](../bugs/a-founder-started-a-second-history.md) led alone while the later nodes were within reach. | fixed; impossible while they are cut off |
| [A moved node](../bugs/a-node-voted-as-another.md) voted while a voter still talked to its old process. | fixed |
| [A voter from a history that was cut off](../bugs/a-node-served-a-history-that-was-cut-off.md) became ready after a survey. | fixed |
| [The survivor of a lost majority](../bugs/a-dead-voter-was-not-replaced.md) never served again. | fixed, with `node run --lost` |
| [A node was ready while far behind.](../bugs/ready-while-far-behind.md) | fixed |
| [While every ledger is damaged](../bugs/every-node-gave-up-its-ledger.md), no backup can be made. | open |

**Tests that could fail by chance.** [One gave up on slow saves](../bugs/a-test-gave-up-on-slow-saves.md). The script for two damaged ledgers could hit the present state, and is now a Go test.
The simulation gave a node 2 s to stop, though a leader on slow disks may now take 11 s, and so took seed 7000023 of `slow-election` for a stall. It now waits 12 s.

**Changed tests that were too lax.** Four scenarios allowed more than the scripts that they replaced. They now have the scripts' limits: 5 s for a save in `slow-replay`,
70 s in `slow-election`, 30 s in `hung-follower`, and three restarts of 25 s each in `slow-farewell`.

**Changed tests that are sound.**

- `TestScenarios` runs ten seeds of every scenario, the old fixed ones among them but for three of `mixed`. A seed's meaning changes with the code, and the bug that those showed has the scenario `leaver-jammed` or `leaver-leads`.
- The excuse for a state that only a stopped node holds applies only while a node is down. Progress is still demanded once all are up.
- `failToProgress` ignores only a schedule that has already failed, or that `removed-voter` has ended after its own checks.
- A commit no longer ends a farewell, by design, and the two cases that replace it in `TestEachThingThatEndsAFarewell` are the new rule.
- `relayOf` demands that every feed to the learner is muted, where it looked at one.
- The old bugs must now also pass without the planted edit, which is stricter. One of them, a farewell to any voter, also needs the wait for the voters' answers switched off, since that wait alone stops it.

**What held.** When run: 6,000 mixed schedules before these fixes, and after the first four 12,000 mixed ones, 6,000 of `at-changes` and 150 of each scenario, but for the seed above.
By reading only: joint quorums, the spool, the skipping of damaged records, and the longer farewell.

**Not tried then.** A link that blocks between two probes, and `--lost` in the simulation: see the last two sections.

## A second reading

Someone else then read the fixes above, and the tests that they changed.

| finding | state |
| --- | --- |
| [A revoked key could introduce a node.](../bugs/a-revoked-key-could-introduce-a-node.md) | fixed, but for a sole founder that has lost the revocation |
| [`--lost` passed over a learner](../bugs/survivors-passed-over-a-learner.md), and lost its saves or waited for good. | fixed |

**What held.** When run: `--lost` does nothing while a named voter answers, and takes a snapshot from a learner whose log is compacted.
By reading only: an introduction needs an administrator's signature on the very next amendment, so strangers and users can do nothing with it, and a removed node's amendments are too old for a node that knows it.
Only one of several survivors writes off the lost. The count of voters that must know of a move is right for every size, and a fence is never taken for a leader's first entry.

**Suspected then, and fixed since.** [`--lost` did nothing](../bugs/lost-did-nothing-during-a-removal.md) while the lost voter's removal was in the log but not committed.

**Changed tests.**

- `save` in `TestLeaderIsReplaced` still needs a fresh proposal applied within 30 s. Its 200 ms moved to `cut-leader`, which stopped the clock when any node had applied the item.
  It now waits for the learner, as the old test did, and is stricter in allowing no second try. It covers a leader that is cut off, not one that is killed or paused.
- The wait of 12 s for a stopping node is sound. It ends as soon as the node has stopped, which may take 11.35 s by design, and the limit on progress after it is unchanged.
- `TestTwoDamagedLedgersAndANewDiskLoseNothing` had dropped the script's 15 s for the read, and has them again. It is otherwise stricter: both nodes must meet their damage, none is started again, and a save must work.
- The old bug of a farewell to any voter may switch off the wait for the voters' answers. The farewell's own edit is the same, and the seed must pass without the edits.
- The script that expected `--trust-disk` to revive a lost majority was right that the runbook promised this, but that flag cannot tell a lost voter from a late one.
  `a-survivor-outlives-a-lost-majority.sh` has the same fault, and demands more afterwards. It allowed 40 s where the old one allowed 20 s, and now allows 20 s until the node leads.
  The node is called ready only once the lost ones are removed.
- `TestResumingFromABackupThatCannotAllBeAudited` demands all that it did. It still needs the warning and the refusal, so the longer retention cannot hide the doubt.

## Attacking the fixes for slow nodes and lost majorities

| finding | state |
| --- | --- |
| [A survivor took a ledger from another history](../bugs/a-survivor-took-a-ledger-from-another-history.md), and lost its own. | fixed |
| [A survivor's uncommitted entries prevailed](../bugs/uncommitted-entries-prevailed-over-a-learners-saves.md) over a restarted learner's saves. | fixed |
| [Handshakes of over a second never ended, and a clogged link was kept.](../bugs/a-slow-handshake-kept-nodes-apart.md) | fixed |

**What held.** When run: 300 schedules in which survivors crash while they take a learner's state. No node of seven stopped being ready at 2,000 entries a second,
nor at 500 with a slow link, disk and Machine among them. The two tests of a stopping leader fail without their fixes.
Of 400 schedules with large entries, random faults and links of 200 KiB a second, all kept one order, and all but one made progress within the minute.
In that one the only follower that could complete a quorum answered a message of an earlier term, which Raft took for an empty log. It got the whole log again, and the cluster stood for about two minutes. That is [fixed](../bugs/a-late-answer-had-the-whole-log-sent-again.md).
By reading only: an emptied append leads to the entries being sent again, and entries are held after a snapshot whenever there is doubt.

A simulated route with a rate loses all that is unsent when a socket is closed, even the end of a snapshot. For those 400 schedules that was limited to the dialling side.

**Changed tests that are sound,** by reading: `stuck` waits at least as long and proposes as often, `TestTheOldProcessOfAMovedNodeNoLongerCounts` asks about the very save that was made,
and CI's plain pass runs the simulations that `-short` skips. The old bug "a learner's disk stays empty" is now planted in `saveTermStart`, which has replaced the code that it edited.

## Running what had only been read

| attacked | verdict |
| --- | --- |
| `saveTermStart` | Its known gap is [closed](../bugs/uncommitted-entries-prevailed-over-a-learners-saves.md#if-the-learners-log-missed-the-term). It held in 1,000 schedules in which survivors crash while they take over. |
| The refusal of a foreign ledger | [Reproduced, and fixed](../bugs/a-survivor-took-a-ledger-from-another-history.md#two-holes-in-that-fix): a survivor that was still replaying took one. |
| A survivor whose restore has failed | [Reproduced, and fixed](../bugs/a-survivor-took-a-ledger-from-another-history.md#two-holes-in-that-fix): it blamed a node of its own history. It tries again, and loses nothing. |
| `replica.extend` | Held on real processes, for a ledger of the same history and one of another. Pruning keeps every head, by reading. A failure between closing the old ledger and opening the new one was only simulated. |
| The longer time for slow handshakes | [Reproduced, and fixed](../bugs/a-slow-handshake-kept-nodes-apart.md#two-cases-that-this-missed): two dials did not get enough. |

Of 1,000 seeds of `TestSurvivorsLoseNothingThatOnlyALearnersStateShows`, seed 734 trips the check for two orders. The survivor loses power before the entries that remove the lost voters are on its disk,
and then makes them again in a later term. No other node had them and they hold no items, so nothing is lost. The check has been left as strict as it was. A [later test](reviewing-the-nodes-again.md#attacking-the-rebuilt-ledgers-and-the-recorded-terms) aims at that moment.

The suspicions of the first review all have tests, which were run again:

| suspicion | verdict | test |
| --- | --- | --- |
| A node's folder that runs twice votes twice. | [Reproduced, and fixed.](../bugs/a-node-voted-as-another.md) | `TestTheOldProcessOfAMovedNodeNoLongerCounts` |
| A send that blocks between two probes waits for TCP's own retries. | [Reproduced, and fixed.](../bugs/a-slow-handshake-kept-nodes-apart.md) | `TestALinkThatBlocksBetweenTwoProbesIsGivenUp` |
| A sync that is tried again leaves a hole. | [Reproduced, and fixed.](../bugs/damage-to-old-records-lost-new-ones.md) | `TestARetriedSyncLeavesNoHole` |
| Donors with one bad block each give up their ledgers in turn. | [Reproduced, and fixed.](../bugs/every-node-gave-up-its-ledger.md) Nothing scrubs a ledger, as that page says. | `TestTwoDamagedLedgersAndANewDiskLoseNothing` |
| Nodes do not compare their geneses. | [Reproduced, and fixed.](../bugs/a-node-voted-as-another.md) | `node-with-another-genesis-spoils-the-history.sh` |
