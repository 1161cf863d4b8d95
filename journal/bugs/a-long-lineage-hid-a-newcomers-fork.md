# A long lineage hid the fork of a newcomer, or of a recovered device

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed, except that one case is only "unproven".

**How it showed.** The servers held a revoked administrator's key. On their branch they admitted a node, made over 8 MiB of amendments, and resumed. Carol joined there with a current invitation.
Alice refused Carol's note, hers was stale to Carol, and neither had an alarm. The same happened to a recovered device that had first heard of the thief's node in an earlier generation.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**The cause.** Carol had an endorsement of each node, and so took it that Alice would believe her. But an inherited endorsement has no vector, and one of an earlier generation is never judged.
Alice can use either only with the lineage, which was too long to send.

**The fix.** A device whose amendments are too long for a note no longer counts on those endorsements (`verify/refusal.go`). It works out from the other's lineage whether its own note would be refused, and if so looks for the fork itself.

**The tests.** `TestALongLineageHidesNoForkFromANewcomer` and `TestALongLineageHidesNoForkFromARecoveredDevice`.

**The cost.** None in format. In a team with over 8 MiB of amendments, such a device is now open to the same [false alarms](notes-could-not-prove-their-policy.md#what-is-open) as an older home.

## A colleague's long lineage

**How it showed.** If the thief had made such amendments on Alice's side too, her note had no lineage either. The fork stayed hidden, and both went on (`TestLongLineagesOnBothSidesHideNoForkFromANewcomer`).
Against a home with no endorsements, her side alone was enough (`TestAColleaguesLongLineageHidesNoForkFromAnOldHome`).

**The cause.** Carol took a note with no lineage for one that needs none, from an author who believes every admission.

**The fix.** If a key has lost its office and the lineage is left out, a note lists the keys of the nodes that its author knows. A reader who cannot prove her own nodes from those looks for the fork herself.
To judge every stale note with no lineage had been tried, and alarmed the newcomers of a large team after one honest restore. That is now prevented twice: by [certificates](stale-notes-raise-false-alarms.md),
and without them if the author knows the reader's nodes (`TestAStaleNoteWithNoLineageRaisesNoAlarmIfItsAuthorKnowsTheNodes`). Gossip sends the list too (`TestGossipSendsWhatStandsInForALongLineage`).

**The cost.** Such a note has 32 bytes more for each node, and older programs cannot read it. The list rests on its author's word. So a colleague with a head that a restore cut off can raise the alarm in a device that
[has neither certificates nor endorsements that it can use](stale-notes-raise-false-alarms.md#what-is-left). So can an honest note of a large team, if its author lacks one of that device's nodes. To that device, both look like the hidden fork.

## A made-up vector in a stale note

The random forests, once drawn with no lineages, found one more. A reader who had to look for the fork in a stale note found none if the thief had made up its vector, and a stale note leaves no floor. Both went on.
Such a reader now takes a policy that its history has never had for proof, as the lineage would have shown (`TestAMadeUpVectorHidesNoForkInAStaleNote`). That costs nothing more.

## What is open

If the note with the made-up vector is of a later generation than its reader, and has no lineage, the verdict is "unproven" (`TestAMadeUpVectorAndALongLineageHideNoFork`, expected to fail).
It becomes a floor, so the reader finishes nothing more, and has an alarm once a server answers. The random forests excuse only this: no lineage, a made-up vector, and a floor that cannot pass.

Without its lineage, that head looks like a true one from the reader's future. So a fix was tried at the other end: a device whose amendments are too long for a note looked for the fork in every stale note
with a foreign policy. That test then passed, but four others had false alarms after an honest restore, such as `TestAStaleNoteRaisesNoAlarmInATeamWithALongLineage`. It was undone.

Two more were only thought through:

- The reader could go by the note's resumption, which contradicts her own amendments. But nothing binds it to the head, so the holder of a revoked key could attach a made-up one to a true head.
- A note could leave out each amendment's edits. But an amendment's digest covers its predecessor's hash together with its edits, so no link can be checked without them.

A fix needs another way to hash the policy, with links that skip back, since a thief can also make very many small amendments. That is a new version of apply.
