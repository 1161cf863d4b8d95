# A colleague with a revoked administrator's key raised a false alarm

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md).

## How it showed

With honest servers, Mallory used a revoked administrator's key to admit a node of her own, signed a false head with that, and put it in her note. Bob was told "forked", and stopped.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

## The cause

[An earlier fix](a-note-that-could-not-be-used-was-dropped.md) believed such a key in an enrolled colleague's note, since a colleague on a branch where it rules has nothing else to show.
The true note and the false one looked the same.

## The fix

A colleague on such a branch now has something else to show. A device calls only nodes that it knows, so it hears of each new node in a reply that an older one has signed.
It keeps that head and its vector as the new node's *endorsement* (`verify/endorsement.go`), and its notes carry it. On a thief's branch, that is a true node's signature on a policy
which Alice's history never had. Mallory cannot make one. So Alice judges the endorsement in place of the note, and the evidence names a true node.

The servers can keep the endorsement back, by having the new node sign the very reply that brings it. Honest ones never do, so Bob then knows that others may not believe him.
He takes over the judging: he looks for a fork in stale notes too, and believes former administrators in anybody's note. That lasts until he recovers.

| what happened | who finds the fork |
| --- | --- |
| Bob has the endorsement | Alice, in it |
| the servers kept it back | Bob, in her note |
| Mallory made the note up | nobody; it is refused, and nothing stops |

## The tests

`TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarm`, `TestANodeOfARevokedAdministratorHidesNoForkOnceItIsEndorsed`, those in `verify/endorsement_test.go`, and, unchanged in what it demands,
`TestARevokedAdministratorCannotBlindBothSidesOfAFork`. `TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord` demanded that a head which rests on a revoked key become a floor. It now demands that of the endorsement.

## What it costs

A device keeps one head and vector for each reply that brought nodes which its invitation lacks. A note that such a node has signed grows by one or a few of them, and older programs cannot read it.
A node sends the vector with each amendment of the nodes. Nodes of `17496af` do not, but no present client can talk to them.
A hostile node that keeps an endorsement back makes a stale note from a cut-off branch alarm that device. Such a node could as well sign a false head.

The fix at first [let two forks hide](endorsements-hid-two-forks.md).

## After a restore

If the servers had once signed a policy that was then cut off, as a restore can do, Mallory could show that head as her endorsement, and raise alarms until she was revoked.
To ignore endorsements of earlier generations would hide a thief's branch that split off before a true resume.

Such an endorsement now counts only if the note [proves that its policy names the note's signer](notes-could-not-prove-their-policy.md), and it is then the note that is judged.
No policy that honest nodes have signed names Mallory's node. `TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore` shows that, with the best lineage that she can give.
