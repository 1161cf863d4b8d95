# Two stale notes hide a fork

Date: 2027-01-06. Status: since [the charter](../the-charter.md), this takes the root key on both sides. A [reviewer](../reviews/reviewing-forks.md) described it, and a tester showed that [keeping stale notes](resumes-during-an-exchange-hide-a-fork.md) does not help.

**How it shows.** The servers have forked Alice and Bob, and a stolen administrator's key is in office on both sides. The thief resumes on Bob's side, so Bob finds Alice's note stale.
He then resumes twice on hers, so she finds Bob's answer stale. Both go on. A further note shows the fork, unless he again resumes on its reader's side before it is read.

**The cause.** A note of an earlier generation may come from a history that a restore has cut off, so it raises no alarm. Each reader is in the later generation at the moment of reading.

**Why there is no fix.** Honest servers can show both devices the same. Alice writes her note. The cluster is restored from a backup that lacks her last save, and an administrator resumes. Bob works, reads her note and writes his.
The cluster is then restored from a newer backup that has her save, and is resumed again. Alice has lost nothing, and reads Bob's note. This was run with a real node, and both notes were stale.

Neither may have an alarm from that exchange. The two cases differ only afterwards: honest servers cannot extend Bob's history, and hostile ones do. Alice cannot see that, and to Bob it looks as if there had been one restore.
So a rule that finds the fork also raises a false alarm after a restore. A reader could instead finish nothing until it gets a newer note from the same author. But then anybody with an old note could stop any device, and so could a colleague who is on holiday.

**What helps.** Each reader is told that the note is stale, and never that it is consistent. Swap notes over the network, which leaves the thief only moments and can be repeated every few seconds.

**The tests.** `TestResumesThatMakeBothNotesStaleHideNoFork` and `TestTwoRestoresThatMakeBothNotesStaleRaiseNoAlarm`.
