# A thief hid a device behind an appointment

2027-01-05

**How it showed.** A thief enrolled a device, and then appointed a user and demoted him at once. An honest administrator later appointed that user, who revoked the thief.
The command succeeded, and the thief's other device got the new keys.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** `revoke` trusts what a key did before it gave the revoking device its rights, and took a user's first appointment for that. A thief can make the first appointment of everybody.

**The fix.** An appointment passes on trust only if no other device has ever appointed that user.

**The test.** `TestAThiefHidesNoAppointeeByAppointingEverybodyForAMoment`

**The cost.** An administrator whom two devices have appointed may be asked about more appointees.
