# A note that could not be used was dropped

Date: 2027-01-05. Status: current.

## How it showed

Two forked devices swapped notes, and both went on saving. It was enough that the note's head was signed by a node that had been added
after the fork, or was of a later generation while the servers held back one read, or that 256 notes were waiting already.
Reviewers of the defences against hostile servers found this bug at commit 17496af.

## The cause

Each of these returned an error and kept nothing. For an unknown node that had a reason: a note that is taken on its author's word lets
any colleague stop a device.

## The fix

- A note carries its **admissions**: the amendment that admitted its node, and those that its signer's office rests on. The reader follows
  them from the administrators that it knows (`verify/admission.go`). The whole chain would be simpler, but is about a megabyte for 4,000 users.
- A note of a later generation is judged at once, and becomes a floor. That of an earlier one is still stale: it is its author who is
  behind, and the other half of the exchange stops him.
- No note is refused for lack of room. Once 256 wait, each run of a home keeps its first and its longest, which extends those between.

### A branch on which a revoked key rules

The servers and a revoked administrator's key can, on Bob's side, revoke Alice, raise the generation and add a node. To Bob, her note
then looks exactly like one from a branch that a `resume` has ended. At first Alice believed that key in an enrolled colleague's note, which let the two
[raise a false alarm](a-revoked-key-raised-a-false-alarm.md). Now she goes by the head in which a true node told Bob of the new one.

A device that has not yet met its invitation follows no admissions, since its policy may name keys that were revoked since. If no server
answers, it refuses a note from a node that the invitation lacks. It has given out no result by then.

## The tests

In `lab/hostile/branch`: `TestANodeThatOneSideLacksHidesNoFork`, `TestANoteOfALaterGenerationIsNotForgotten`,
`TestNoNoteIsDroppedHoweverManyWait` and `TestARevokedAdministratorCannotBlindBothSidesOfAFork`.
`TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord` tries the notes that a colleague could make up.

Two older tests demanded the bug. `TestFloorsAreBounded` wanted a note refused; its successor wants the same bound, and no newest note lost.
`TestNotesOfAnEarlierGenerationAreStale` wanted both sides to refuse, and now wants a floor on the side that is behind.

## What it costs

A note grows by a few hundred bytes if a node that is not a founding one has signed it. The floors are bounded by the number of colleagues, and no longer by 256.
