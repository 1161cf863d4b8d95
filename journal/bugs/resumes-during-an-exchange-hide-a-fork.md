# Resumes during an exchange hid a fork

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed, except for a revocation on the other side, and for resumes that make [both notes stale](two-stale-notes-hide-a-fork.md). A tester of the fixes for forks found this bug.

**How it showed.** The servers have forked Alice and Bob, and a stolen administrator's key is in office on both sides. Bob finds Alice's note stale, and is told to send his own.
On her side the thief then resumes twice and revokes his key. On Bob's he resumes twice, and admits a node with no endorsement, which signs Bob's heads. Alice refused Bob's note, and both went on.
[Over 8 MiB of amendments](a-node-admitted-during-an-exchange-hid-a-fork.md#a-lineage-that-grew) in that interval did the same. A developer found that it also worked after Bob had refused her note for an unknown node.

**The cause.** Bob left the fork to Alice since she would believe his note, and then forgot hers. By hand, he can write his own much later, and the servers choose what happens to him in between.

**What was tried first.** If Alice judges standings of earlier generations too, she finds this fork. But anybody can put into a note a standing that an honest restore has cut off, and so raise a false alarm:
`TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore` then fails. So that was left out.

**The fix** (`device/deferred.go`). A device keeps each note that it was given by hand and found stale, or refused for an unknown node. Whenever it writes a note by hand that lacks the certificates of its signers, it judges those again.
So the verdict is the one that it would have reached had it written first and read afterwards. If that is a fork, `note` prints the note, raises the alarm and exits with 4.

Over the network a device sends its note before it judges the other's, so nothing is kept or judged again there.

**The tests.** `TestResumesDuringAnExchangeHideNoFork`, `TestALineageThatGrowsDuringAnExchangeHidesNoFork` and `TestANodeThatIsAdmittedAfterARefusalHidesNoFork` fail without the fix.
The first two had demanded that Alice be told "forked", which she cannot be without the false alarm above. They now demand the alarm on either device, as the other tests of one exchange do.
A second reader accepted the changes to existing tests. Those two are looser, but the promise asks no more, and both fail if kept notes are not judged again.
In `TestANodeThatIsAdmittedDuringAnExchangeHidesNoFork`, Bob now writes one note and not two, since his first raises the alarm. `TestAKeptStaleNoteRaisesNoAlarmAfterANodeIsAdded` has honest servers.
`TestANoteThatRaisesTheAlarmExitsWith4AndStartsOnAlarm` runs the command itself.

**The cost.** A home keeps the last such note of each of up to 64 authors, in `state/deferred-notes`, until it can use one of hers or recovers. No format changes.
A device that is already [open to a false alarm from a stale note](stale-notes-raise-false-alarms.md#what-is-left) can now get it when it writes a note without certificates, and not only when it reads one afterwards.

## What is left

Bob judges whether Alice would believe him by the note that he has kept. If she revokes the thief's key after writing that, she can refuse his note and he does not expect it.
That takes a note with no certificate, and no endorsement that she can use, as from an older home (`TestARevocationDuringAnExchangeHidesNoFork`, expected to fail). A second exchange finds the fork.

Alice cannot believe that note, since the revoked key's holder could have made it up. Bob would have to take every stale note of another history for a fork, and so would have an alarm after an honest restore.
That [was tried before, and undone](a-long-lineage-hid-a-newcomers-fork.md#what-is-open).
