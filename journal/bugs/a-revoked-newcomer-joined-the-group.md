# A newcomer who was revoked while he signed on could sign on again

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. The service was paused between his enrolment and his joining the group.

**Cause.** It checked one policy, and changed a later one.

**Fix.** `AddToGroupIf` checks the very policy that it changes.

**Test.** `TestANewcomerWhoIsRevokedMeanwhileStaysOutOfTheGroup`.
