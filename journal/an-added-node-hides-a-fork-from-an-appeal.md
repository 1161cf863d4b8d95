# An added node hides a fork from an appeal

Date: 2027-01-06. Status: current. Open. A tester of the fixes for forks found this bug.

**How it shows.** The servers have forked Bob and Carol, and Bob's device turns hers away: it is revoked on his side, or a revoked key has enrolled it. Her side is a generation ahead,
and a node that was admitted only there signs her heads, with a true endorsement and a true certificate. Calls in either direction raise no alarm. If they swap notes by hand, Bob finds the fork.

**The cause.** [An appeal](a-thief-stopped-gossip-by-revoking.md) raises the alarm only if a node that serves in the reader's own policy has signed the head that shows the fork. Bob does answer with his note, but that is stale to Carol.

**What was tried.** If Bob also takes a certificate from a serving node, he finds this fork. But a certificate never lapses, and honest servers give one for any node that an administrator has admitted.
A thief can admit a node of his own. After a restore has cut that off, the node is not in the policy to be removed, and its key can sign heads of any generation.
His revoked device could then stop every listening device, again after each recovery: `TestARevokedDeviceCannotAppealWithANodeThatARestoreCutOff` fails with that change. So it was left out.

**The tests.** `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndGivenItANode`, `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOneAndGivenItANode`, both expected to fail.
