# Resumes during an exchange hide a fork

Date: 2027-01-06. Status: current. Open. A tester of the fixes for forks found this bug.

**How it shows.** The servers have forked Alice and Bob, and a stolen administrator's key is in office on both sides. Bob finds Alice's note stale, and is told to send his own.
On her side the thief then resumes twice and revokes his key. On Bob's he resumes twice, and admits a node with no endorsement, which signs Bob's heads. Alice refuses Bob's note, and both go on.
Bob finds the fork if he compares again.

**The cause.** Bob's note carries [his last standing from before that node](a-node-admitted-during-an-exchange-hid-a-fork.md). That is now of an earlier generation than Alice's, so she does not judge it (`compareEndorsements`).
Its policy does not name the node, so it cannot prove that either.

**What was tried.** If Alice judges standings of earlier generations too, she finds this fork. But anybody can put into a note a standing that an honest restore has cut off, and so raise a false alarm:
`TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore` then fails. So that was left out.

Only Bob knows that his endorsement was kept back. His device would have to keep each stale note, and judge it again when that happens. That was not tried.

**The test.** `TestResumesDuringAnExchangeHideNoFork`, expected to fail.
