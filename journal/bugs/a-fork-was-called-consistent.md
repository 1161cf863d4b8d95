# Notes from two sides of a fork were called consistent

Date: 2027-01-05. Status: current.

## How it showed

- The servers voided Alice's update on her side, and applied it on Bob's. She was told "not saved", he read the file, and both were told "consistent".
  After a power cut, such an update could also be sent again, and apply.
- The servers voided Carol's enrolment on the main side. Dave got her number there, his counter passed for hers, and she was told "consistent".
- A backup was written over a home in place. The home used its counters again on another branch, and a note from the first branch was "consistent".
  So did a virtual machine that was rolled back with its memory.

Reviewers of the defences against hostile servers found this bug at commit 17496af, and a reviewer of the fix found another case.

## The cause

`Pending.Wait` returned "not saved" before the floors, the seal and the sync. And the verdict trusts that a counter in the later vector counts the
very structures of the earlier note. Only a copy that recognised itself, by its journal's inode and its machine, declared that this was not so.

## The fix

"Not saved" is a result like any other. Until it is sealed and on disk, the caller is told that the update may still apply. An amendment that
finds its change made waits too.

The verdict no longer trusts a counter. The later note's table of declarations must hold the hash of the earlier device's latest structure, or of one that is pending.
A restored home, another newcomer and a process that was rolled back all sign other structures. The verdict is then "unproven" until the floor has passed.
The verdict "consistent" no longer rests on recognising a copy: nothing in a process can know that it was rolled back with its memory.

So that honest notes still need no server, every structure is a declaration while there are at most 64 devices. With more, only the first of each run is.

A table of every device's declaration would then have been 40 KB in most replies of a large team. So the table holds the last 16 devices to declare, and proves nothing about the rest.

## The tests

`TestNotSavedOnOneSideAndReadOnTheOtherIsAFork`, `TestAVoidUpdateWhoseSealIsWithheldMayStillApply`, `TestANewcomerWhoseNumberIsAnothersIsNotToldConsistent`,
`TestANoteFromBeforeADiskWasRolledBackIsNotConsistent`, `TestAProcessThatIsRolledBackIsNeverConsistentAcrossAFork`, `TestASmallTeamsNotesAreConsistentWithNoServer`, and the scenario `home-restored-in-place-fork-called-consistent`.

`TestEachRunThatSignsNamesItselfOnce` and `TestTheJournalForgetsWhatLeavesTheTableOfCopies` replace two tests of the old rules. `TestOneDevicesDeclarationsDoNotSwellOthersReplies`
now bounds a newcomer's reply too.

The history checker used to want a verdict on any two sealed notes. No sound client can meet that when servers keep back their proofs: an honest note whose device has worked since
looks exactly like one from before a rollback. So with hostile servers it wants "forked" from sealed notes across a split, and the campaign fails on a split that no
exchange shows, even if some call reported tampering. With honest servers the rule is as it was.

## What it costs

With no server, two honest notes give "unproven" if the older one's device has worked since, or if 16 other devices have. With more than 64 devices, so do most others, unless
they are at one head. With a server they give "consistent", after one more call. "Forked" needs no table.

In a small team, each structure rewrites two records of under 1 KB in all, and each reply that moves the vector shows one of them. In a large one, the first structure of each run rewrites a page of up to 10 KB,
which vouchers replay. Nothing reads those pages any more, and they stay so that old histories replay. Replies no longer hold them, so an older client cannot follow a newer node once 16 devices have declared.

A forked copy used to show by its declaration alone, if the other branch had none. Now the other branch nearly always has one, so that case became
unproven. In a small team it is [proved again](a-fork-was-only-unproven.md#a-copy-that-knows-itself).
