# Two rebuilds both served after they met

Date: 2027-01-09. Status: fixed.

Found by a review of the known issues. Each logged an error, and went on confirming saves, one side's of which had to be given up.

**Cause.** Nothing acted on a cluster that neither replaces the node's own nor was replaced by it.

**Fix.** A node serves nobody while a member announces such a cluster that has a leader, and for five seconds more. Letting the longer history win would choose whose saves to drop, so the operator chooses.
A rival without a leader stops nobody. Nor does a node that has been removed, since its key may be hostile. So two sides that have each removed the other still both serve.
No rule can mend that. All that the other side can show is signed by keys which a removed node also holds, or by an administrator who may have been revoked since. If that stopped a cluster, a thief could stop it at will.

**Tests.** `two-rebuilds-that-meet-confirm-no-save`. `rebuilds-that-removed-each-other-both-serve` is expected to fail.
