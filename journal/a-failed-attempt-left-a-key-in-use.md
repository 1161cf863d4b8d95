# A failed attempt to add a reader left his key in use

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. An administrator enrols a device or adds a reader, and the amendment fails. Hostile servers could pass on its grants, which then opened all later saves too.

**Cause.** Grants travel with their amendment. Keys were replaced only when the policy lost a reader, and it had never named this one.

**First fix.** The home records each such offer before it is signed, and one that is left over makes the device replace the keys. After an interruption its next command does.
That still let him decrypt what had been written before.

**Fix.** A new reader's grants follow in an amendment that changes nothing, once the first is acknowledged. Servers can still get them, by letting the first succeed, but the administrator's policy then names him.
An offer that is left over has the keys replaced as before, which now also gives them to a reader whose grants were never sent.

It costs a second amendment for each enrolment or new reader. A kill between the two leaves him with no keys until that device's next command, or any administrator's `rekey`.

**What remains.** Grants still travel with an amendment that has a charter. The trial that deferred those too was given up on reading `maySkip`: a kill would leave an administrator with no keys,
and one who then dismisses their maker passes over them, which cuts off that zone's past. That trades a leak under hostile servers for a loss under honest ones. Nor can one who hands the office over send anything afterwards. `root claim` records no offer.

**Tests.** `TestAFailedAttemptToAddAReaderSendsHerNoKey`, `TestAReaderGetsHerKeysAfterAnInterruption`, `TestAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent`.
`TestAFailedAttemptToAddAnAdministratorSendsHerNoKey` is expected to fail.
