# A zone got two of four votes

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. Two nodes were admitted, and only one was started. It became a fourth voter, and the cluster stopped without its zone.

**Cause.** The limit of two votes in a zone went by the nodes in the policy, and not by those that could vote.

**Fix.** Such a fourth voter is added only when a fifth is ready too, or when it replaces one. If four are left all the same, the leader goes back to three. Voters change one at a time, so a zone still has two of four for a moment.

**Tests.** `growing-three-zones-leaves-two-of-four-votes-in-one`, `TestNoZoneKeepsTwoOfFourVotes`.
