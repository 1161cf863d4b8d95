# A retired directory's past became unreadable

2027-01-05

**How it showed.** A private directory was in a snapshot, and its rule was later removed. Once the administrator had moved to a new laptop and revoked
the old one, no device could read that directory in the snapshot.
Reviewers of the commands and of the defences against hostile users found this bug at commit 17496af.

**The cause.** No key of a removed zone was ever granted again. And a device judged whether it was a reader by the snapshot's policy, and looked only
for the key that was newest then. So a later reader could not list the past of a zone that still stood, either.

**The fix.** Every device that becomes an administrator's is granted the keys of removed zones too. A device looks for any key of the zone that leads to
the one that it needs, if it is a reader under the old policy or under the present one.

**The tests.** `TestAnAdministratorsNewDeviceReadsThePastOfARetiredZone` in `client`, and the scenarios `snapshot-of-a-retired-directory-is-lost`,
`history-of-a-former-zone-is-lost`, `new-reader-cannot-list-the-past` and `diff-denies-a-new-reader`.

**The cost.** One more grant for each removed zone and administrator's device. A change that replaces every key replaces those of removed zones too.
A device that was enrolled by an earlier version lacks such keys until an older device of an administrator makes such a change.
