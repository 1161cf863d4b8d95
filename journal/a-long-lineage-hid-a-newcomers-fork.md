# A long lineage hid the fork of a newcomer, or of a recovered device

Date: 2027-01-05. Status: current. Partly fixed.

**How it showed.** The servers held a revoked administrator's key. On their branch they admitted a node, made over 8 MiB of amendments, and resumed. Carol joined there with a current invitation.
Alice refused Carol's note, hers was stale to Carol, and neither had an alarm. The same happened to a recovered device that had first heard of the thief's node in an earlier generation.
A [reviewer of the fixes for forks](reviewing-forks.md) found this bug.

**The cause.** Carol had an endorsement of each node, and so took it that Alice would believe her. But an inherited endorsement has no vector, and one of an earlier generation is never judged.
Alice can use either only with the lineage, which was too long to send.

**The fix.** A device whose amendments are too long for a note no longer counts on those endorsements (`verify/refusal.go`). It works out from the other's lineage whether its own note would be refused, and if so looks for the fork itself.

**The tests.** `TestALongLineageHidesNoForkFromANewcomer` and `TestALongLineageHidesNoForkFromARecoveredDevice`.

**The cost.** None in format. In a team with over 8 MiB of amendments, such a device is now open to the same [false alarms](notes-could-not-prove-their-policy.md#what-is-open) as an older home.

## What is open

If the thief made such amendments on Alice's side too, before she revoked him, her note has no lineage either. The fork stays hidden, and both go on (`TestLongLineagesOnBothSidesHideNoForkFromANewcomer`).
Against a home with no endorsements, her side alone will do (`TestAColleaguesLongLineageHidesNoForkFromAnOldHome`).

It was tried to have Carol judge every stale note that has no lineage. That finds the first fork, but then one honest restore alarms the newcomers of a large team (`TestAStaleNoteRaisesNoAlarmInANewcomerWithALongLineage`).

Two things have not been tried. Alice could make a floor of an endorsement that has no vector, so that she would finish nothing more.
And an amendment's hash could cover a digest of its bulk, so that a lineage need not carry that. This changes the format, and a thief could still make very many amendments.
