# A failed attempt to add a reader left his key in use

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. An administrator enrols a device or adds a reader, and the amendment fails. Hostile servers could pass on its grants, which then opened all later saves too.

**Cause.** Grants travel with their amendment. Keys were replaced only when the policy lost a reader, and it had never named this one.

**Fix.** The home records each such offer before it is signed. Once no amendment is under way, an offer whose device is no reader, of a secret that is still in use, makes the device replace the keys. After an interruption its next command does.
It costs a synced file for each enrolment or new reader, and a whole `rekey` after a failure.

**Not built: sending the grants after the amendment.** A kill between the two would leave a reader, or an administrator, with no keys under honest servers. It would also protect little: servers that hold a signed amendment can apply it, and so get the grants.

**What remains.** He may decrypt what was written before the new keys, like any former reader. If the device never runs again, or is no longer an administrator's, nothing is replaced; in the second case it warns. `root claim` records no offer.

**Test.** `TestAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent`.
