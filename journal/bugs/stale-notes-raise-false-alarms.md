# Notes raised false alarms in devices that could not prove their nodes

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed for devices that can get certificates. A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found these bugs.

## How it showed

A note from a history that a restore cut off should be stale. But a device that fears that the author would refuse its own notes [looks for a fork in it](notes-could-not-prove-their-policy.md), and finds the restore.
These three cases need honest servers only, and no stolen key. Each team has added a node.

| case | test |
| --- | --- |
| The team has over 8 MiB of amendments, and a second restore cuts off the first resume. An honest note comes from that lost generation. | `TestANoteOfALostGenerationRaisesNoAlarmInATeamWithALongLineage` |
| In such a team, a second restore loses only a change of settings. An ordinary colleague shows that change as her note's resumption, since all settings name their generation. | `TestALostSettingLetsNoColleagueRaiseAnAlarmInATeamWithALongLineage` |
| A restore loses Bob's dismissal. He is appointed again, by an amendment whose number is no higher, and adds a node. An honest note from the lost history reaches a home with no endorsement of that node. | `TestAStaleNoteRaisesNoAlarmInAnOldHomeAfterALostDismissal` |

Whoever held a revoked administrator's key could also [make up a branch](notes-could-not-prove-their-policy.md#what-is-open) for such a device (`TestAMadeUpBranchRaisesNoAlarmInAHomeFromAnOldInvitation`).

## The cause

A device had one chance to get proof of a node: the reply that first told of it. An older home had missed that chance, and the proof could need a lineage that was too long to send.
The reader sees in these cases what it would see on a thief's branch, so to excuse the note would hide a fork. What can be removed is its fear of being refused.

## The fix

A node gives a *certificate* on request: its signature on the key of another node of its policy. A device that lacks one for an added node asks a node that it can already prove, starting from the founding ones,
and keeps the answer (`device/certificate.go`). Notes carry the chain to their signers, and invitations pass it on. A link has 128 bytes, whatever the amendments are, and is never left out of a note.

Every reader knows the founding nodes, so every reader believes such a chain. A device that has one for each node therefore takes a stale note for stale, and refuses a made-up one (`verify/certificate.go`).
Certificates give hostile servers nothing, since they could as well have a founding node sign every head. If they keep one back, the device looks for the fork itself, as before.

They could also keep it back until the device has written a note, and give it before the device reads the answer. So a device records on disk that a note went out without its certificates, and then relies on none until it recovers.

## The tests

The four above failed before. Their servers now answer the new call, as honest ones do, while those of the older tests of hidden forks refuse it. `certificates_test.go` in `lab/hostile/branch` has
certificates that are false, late, inherited or of a thief's node, and that in `client` has real nodes. The random forests are also drawn with certificates, of which some are kept back.

## What it costs

Each device makes one call for each added node. While it lacks a certificate, it asks once in each run and then once a minute. If a node is silent then, a command ends up to 0.3 s later, and a note waits up to 5 s.
Older programs cannot read an invitation that lists an added node, nor a note that one has signed. Older homes, notes and invitations are read, and older nodes refuse the call.

## What is left

The false alarms remain in a device that has an older home or over 8 MiB of amendments, and in addition:

- can get no certificate, because every node that it can prove was removed before nodes gave any (`TestAMadeUpBranchRaisesNoAlarmInAnOldHomeThatCanGetNoCertificate`, expected to fail); or
- gave out a note, signed by an added node, before it had the certificate.

A note that [lacks its lineage](a-long-lineage-hid-a-newcomers-fork.md#a-colleagues-long-lineage) can raise one in these devices too.

No fix is possible there. Such a device holds exactly what one on a thief's branch holds, and its colleague may hold a note of it that she must refuse. With the two administrators' keys swapped,
the made-up note is an honest one from across a fork, so whatever excuses the one hides the other (`TestNewcomersWithOldInvitationsOnBothSidesOfARevocationFindTheirFork`).

An older program did not record which notes it gave out. So if a device is upgraded in the middle of an exchange, it may call the answer stale. Its next note shows the fork.
