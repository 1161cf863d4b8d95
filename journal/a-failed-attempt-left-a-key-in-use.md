# A failed attempt to add a reader left his key in use

Date: 2027-01-09. Status: fixed for later saves, and open for earlier ones.

**Found by** a review of the limits that the manual states. An administrator enrols a device or adds a reader, and the amendment fails. Hostile servers could pass on its grants, which then opened all later saves too.

**Cause.** Grants travel with their amendment. Keys were replaced only when the policy lost a reader, and it had never named this one.

**Fix.** The home records each such offer before it is signed. Once no amendment is under way, an offer whose device is no reader, of a secret that is still in use, makes the device replace the keys. After an interruption its next command does.
It costs a synced file for each enrolment or new reader, and a whole `rekey` after a failure.

**Built, and taken out again: sending the grants after the amendment** (ea748e17). It closed the leak of earlier saves, but for a new administrator, whose grants must stay with his charter.
It costs a second amendment, and a kill between the two leaves the reader with no keys until the next command. Three tests that count amendments or use a void one's grants failed, and five ran out of time on an overloaded machine.
Those were not all explained, so it is out until they are. It has not been shown to be wrong, and is the fix left to try.

**What remains.** He may decrypt what was written before the new keys, like any former reader. If the device never runs again, or is no longer an administrator's, nothing is replaced; in the second case it warns. `root claim` records no offer.

**Test.** `TestAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent`. `TestAFailedAttemptToAddAReaderSendsHerNoKey` is expected to fail.
