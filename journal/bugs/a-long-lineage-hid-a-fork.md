# A long lineage hid a fork, and long admissions made a note unreadable

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md).

**How it showed.** While a stolen key was in office, its thief made more than 8 MiB of amendments, so no note had a lineage. His branch split off before a true resume, got a node, and went further in generations.
Alice refused Bob's note, hers was stale to him, and both went on. With large enrolments the thief could also make Bob's note longer than the 16 MiB that anybody reads.
He could vouch for a vector of megabytes too, which left no room for the rest.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**The cause.** Both sides relied on parts of a note whose size the thief chooses.

**The fix.** A device whose amendments are too long for a note looks for the fork itself, if the other's generation began with a resume that its own history lacks (`verify/refusal.go`).
[Two more cases](a-long-lineage-hid-a-newcomers-fork.md) need the lineage. A device with over 2 MiB of vectors does so for any policy that it has not had. A note that is too long goes without its admissions, its resumption, its endorsements' vectors and its lineage, in that order, until it fits.

**The tests.** `TestALongLineageHidesNoFork`, `TestALongVectorHidesNoFork`, `TestAStaleNoteRaisesNoAlarmInATeamWithALongLineage`, `TestLongAdmissionsLeaveANoteShortEnoughToSend` and `TestANoteWithLongEndorsementsKeepsThemAndItsLineage`.

**The cost.** It falls on a team with over 8 MiB of amendments that has added a node and resumed. If a second restore cuts off a resume, a note from that lost generation [raises the alarm](stale-notes-raise-false-alarms.md), where it used to be stale.
And a revoked administrator's key can raise [a false alarm](notes-could-not-prove-their-policy.md#what-is-open) there. True vectors reach 2 MiB only with some 700,000 devices, or 4,000 and 170 added nodes.
[Certificates](stale-notes-raise-false-alarms.md) have since removed this cost for the devices that have them.
