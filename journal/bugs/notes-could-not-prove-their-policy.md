# Notes could not prove their policy, and forks hid behind that

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md). Fixed, at the price of a false alarm in some older homes.

## How it showed

The servers hold a revoked administrator's key, and keep Bob from the revocation. In each of these cases, an exchange of sealed notes raised no alarm.

| the thief's branch | what was said |
| --- | --- |
| It split off before a true resume, and went further in generations. Its node rested on a former administrator's name. | Alice left out the endorsement, and her note was stale to Bob. Both went on. |
| Carol joined there, with an invitation that listed the thief's node. So she had no endorsement of it. A home from before endorsements is like hers. | The same. |
| The thief revoked Alice too, and a newcomer joined on each side. | Each refused the other's note. Both went on. |
| The thief raised the generation, and vouched for a vector that covered Alice's. | Her note was stale to Bob, and his "unproven" to her. |

A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found these bugs.

## The cause

A note showed a few amendments, but nothing tied those to a head that a node had signed. So a reader could not tell a thief's branch from a head that a restore had cut off, and had to guess.
And a newcomer had nothing to show for the nodes of its invitation.

## The fix

Once a generation has begun or a key has lost its office, a note carries its *lineage*: the amendments that lead to the policies of its head and its endorsements (`verify/lineage.go`).
Hashes tie those to the nodes' signatures. They are used in three ways.

- If a known node has signed a policy that names the note's signer, the note is judged like any other. An endorsement of an earlier generation is never judged itself,
  which ends [the false alarm after a restore](a-revoked-key-raised-a-false-alarm.md#after-a-restore).
- An amendment in a place where the reader's history has none, or another, is a fork, whatever the vector says.
- The reader of a stale note works out whether its author can believe the reader's own note. If not, the reader looks for the fork itself.

An invitation carries the endorsements of its nodes, or says that one was kept back. A recovered device keeps the amendments that its old endorsements need.

Two smaller changes go with that. A quick read's head must have the accepted policy, or the servers could hide from a colleague what its device has heard. And a former administrator
is believed again if one in office has appointed her after her dismissal, or honest notes would look as if they could not be believed.

## The tests

`TestOneExchangeShowsEveryForkOfARandomForest` draws branches, amendments, recoveries and newcomers, and checks every pair of devices. Before the fix it failed in 24 of 600 draws with a thief, a few of them
between devices that had not heard of the revocation, which it now excuses if a vector was made up. It passes 3,000.
The others are in `hidden_forks_test.go`, with `TestALineageThatNoNodeSignedRaisesNoAlarm`, `TestAHeadThatAReadRestedOnCannotHideAnAmendment` and `TestAnAdministratorWhoWasAppointedAgainIsBelieved`.

Two tests changed, since they gave the reader no lineage. `TestAnEndorsementOfAnEarlierGenerationShowsAForkOnlyUnderAnotherPolicy` now has one, and demands the same.
`TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord` demands the alarm with a lineage. Without one it demands none, since that was the false alarm.

## What it costs

Such a note grows by the whole chain of amendments, which is about a megabyte for 4,000 users. Devices that swap notes by themselves send it only if their policies differ, in a second call.
A lineage of over 8 MiB [is left out](a-long-lineage-hid-a-fork.md), and a note from an older program has none. The fourth case above is then only "unproven".

An invitation that lists a node which is not a founding one grows by about a kilobyte for each endorsement in its chain. Older programs can read neither such invitations nor such notes.

After a thief's branch has been cut off, a note from there can alarm a device that has no endorsement of its own node. To that device, either branch may be the thief's.
A newcomer whose host was kept from an endorsement believes revoked keys for as long as that node is in its policy.

## Two devices with no endorsements

If the thief had revoked Alice too, and neither of two devices had any record of how it came to know its node, both refused the other's note and went on.
That took homes or invitations from before endorsements on both sides, and nodes that were admitted after the split.

Now a device judges a note that rests on a former administrator's key, if that note's lineage shows that its author would refuse the device's own (`verify/refusal.go`).
`TestNewcomersWithOldInvitationsOnBothSidesOfARevocationFindTheirFork` shows it, and the random forests are also drawn with old invitations.

## What is open

The revoked key's holder can make up all of such a note, and so raise a false alarm in a home that lacks an endorsement of some node. No reader can tell the two cases apart: each side has only a chain of
amendments that an administrator signed, and heads from a node of that chain. To wait for proof would be no milder, since honest servers can prove only that the note is of another history.
A hidden fork is the worse of the two, so the device stops.

A file system that has only its founding nodes is not exposed. A new invitation mends a home, if its host has the endorsements.
`TestAMadeUpBranchRaisesNoAlarmInAHomeThatHasItsEndorsements` shows that. A home now also mends itself [with certificates](stale-notes-raise-false-alarms.md), so this is open only where it can get none.
