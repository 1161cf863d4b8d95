# An added node hides a fork from an appeal

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Partly fixed. A tester of the fixes for forks found this bug.

**How it showed.** The servers have forked Bob and Carol, and Bob's device turns hers away: it is revoked on his side, or a revoked key has enrolled it. Her side is a generation ahead,
and a node that was admitted only there signs her heads, with a true endorsement and a true certificate. Calls in either direction raised no alarm. If they swapped notes by hand, Bob found the fork.

**The cause.** [An appeal](a-thief-stopped-gossip-by-revoking.md) raised the alarm only if a node that serves in the reader's own policy had signed the head that shows the fork. Bob does answer with his note, but that is stale to Carol.

**The fix** (`HearAppeal` in `verify/appeal.go`). An endorsement counts too, if a serving node has signed it, it clashes with the reader's history, and its generation is not an earlier one.
That adds no false alarm, since whoever holds it could already have appealed with a note that has it as its head. The test is `TestAnAppealShowsAForkByAnEndorsement`.

**The cost.** An appeal that shows a clash can take one more check of a signature for each endorsement. No format changes.

## A device that was enrolled after the node

Carol then has inherited her endorsement, which has no vector, and Bob skipped it. He now judges its head by its policy and its lineage, under the same conditions (`endorsedHeadClashes`).
Its holder could have appealed with that head too. `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOneAndGivenItANode` fails without this, and now has either device call.
`TestAThiefsNewcomerCannotAppealWithAnEndorsementThatARestoreCutOff` has honest servers. It costs one more pass over the appeal's lineage.

## What is left

The fork stays hidden if Bob's side too has resumed since that endorsement.

If Bob also takes a certificate from a serving node, he finds that fork. But a certificate never lapses, and honest servers give one for any node that an administrator has admitted.
A thief can admit a node of his own. After a restore has cut that off, the node is not in the policy to be removed, and its key can sign heads of any generation.
His revoked device could then stop every listening device, again after each recovery: `TestARevokedDeviceCannotAppealWithANodeThatARestoreCutOff` fails with that change. So it was left out.

Nor can Carol raise the alarm, since [an honest restore can show her the same note](a-thief-stopped-gossip-by-revoking.md#what-is-left).
The test is `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndGivenItANode`, expected to fail.
