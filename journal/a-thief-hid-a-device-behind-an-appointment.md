# A thief hid a device behind an appointment

2027-01-05

**How it showed.** A thief enrolled a device, and then appointed a user and demoted him at once. An honest administrator later appointed that user, who revoked the thief.
The command succeeded, and the thief's other device got the new keys.

**The cause.** `revoke` trusted what a key did before it gave the revoking device its rights, and took a user's first appointment for that. A thief can make the first appointment of everybody.

**The fix.** At first an appointment passed on trust only if no other device had ever appointed that user. Now [none does](what-a-thief-leaves-behind.md#a-thief-who-came-before-the-revoking-device).

**The test.** `TestAThiefHidesNoAppointeeByAppointingEverybodyForAMoment`

**The cost.** An administrator may be asked about more appointees.
