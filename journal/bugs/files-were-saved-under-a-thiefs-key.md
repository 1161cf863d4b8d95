# Files were saved under a key that only a thief could grant

2027-01-05

## How it showed

A thief with an administrator's key announced a new key for a directory, and granted it to a writer and to no administrator. The writer saved a file under it.
The thief's revocation passed over that key, so the file could be read only from the writer's home, and was lost with it.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

## The cause

A writer could not check what was wrapped to somebody else. Grants and the escrow were encrypted with random keys.

## The fix

An amendment's [escrow](../../spec/encryption.md#secrets) now wraps each new secret to each administrator's device with an ephemeral key that is derived from the secret.
Whoever has the secret can make the same bytes, and look for them in the signed amendment. A writer does so before it first encrypts with a key, and otherwise refuses the save and names the thief's device.
It checks the zone's first key too, because the tags come from that one. Reading and removing go on, and the revocation brings a key that writers accept.

Keys of `17496af` have no escrow, and must be trusted. So that a thief cannot pass off his key as one of those, writers trust no such amendment after one of the present form,
and honest nodes order a new one as void.

Falling back to the last good key was weighed on paper. It would keep the directory writable, but any mistake in that check would hand new files to former readers.

## The tests

`client/escrow_test.go`, and `TestAnEscrowIsAlwaysTheSameAndOpensOnlyForItsDevice` in `internal/device/secret`.

`TestAnAdministratorReadsWhatWasSavedUnderAKeyThatAThiefKeptFromHer` took it for granted that the save succeeds. It now demands a refusal that names the thief, or where the escrow is true a save,
and that the file can afterwards be read by its writer and by the administrator's new device.
`TestWhatWasSavedUnderAKeyThatWasKeptFromAdministratorsStaysReadableToItsWriter` is gone, and `TestAWriterWhoIsAppointedPassesOnAKeyThatAThiefKeptBack` makes its demand.
The tests' thief now puts a planted key in escrow for those to whom he grants it, so that they still save under it.

## The cost

The form of the escrow has changed. The earlier one was in no release, so the frozen data `v3` was written again. An amendment grows by 85 bytes for each new key and each administrator's device:
replacing the keys of 100 zones with 10 such devices takes 85 KB, which every device downloads and keeps. Beyond about 90,000 such pairs an amendment can be too large to send.
A process reads its home's amendments once for each key that it saves under. A directory with such a key takes no saves until the thief is revoked.

## A thief who demotes the others for a moment

The escrow was owed only to those who were administrators when the key was made. A thief demoted all the others, made a key, and appointed them again without granting it.
No listing showed anything wrong, and writers went on saving under his key.

Writers now also demand an escrow for each device that had been demoted and is an administrator's again, and check anew whenever the administrators change. An honest appointment cannot hold that escrow:
the history shows failed amendments to everybody, so it would leak every secret. `user admin NAME yes` therefore replaces every key in a second amendment, if that user has ever been demoted.
The first key needs no escrow of its own where the newest leads to it. The tests are `TestAThiefWhoDemotesEveryOtherAdministratorForAWhileLosesNobodysFile` and `TestASaveWaitsForAnInterruptedAppointmentToBeRepeated`.

This costs availability. Saves wait between the two amendments, for ten seconds at most. If the command dies there, nothing can be saved until it is repeated, and the error says so.

One amendment would do if it announced a key that leads to no earlier one, whose escrow leaks nothing. That was rejected: servers could then withhold the older keys, and a reader's listings would lack entries.

## A thief who keeps back the key of an outer directory

Writers checked only the zone that they saved in. A thief made a zone whose key he kept from the administrators, and inside it one with a true escrow. A save there succeeded, but no administrator
could compute the tag that leads to the inner directory, even after his revocation. Writers now check every zone on the path. The test is `TestNothingIsSavedBelowAZoneWhoseKeyWasKeptFromAnAdministrator`.
The cost is that a key which was kept back stops saves in the zones below it too.

That was found by a second reader, who also ran 120 random attacks of six amendments each. They mixed demotions, appointments, repeated secrets, broken chains, and false or missing escrows and grants.
Writers refused 210 saves. All 296 that succeeded while the honest user was an administrator could be read after the revocation, by her and by her new device.

## What is left

What is saved while the thief is the only administrator stays out of the others' reach, and so does what is saved after he has appointed only devices that had never been an administrator's.

No check can mend the first case. At the time of the save the history is the same as after an honest demotion, so the save must succeed, and the demoted must not be able to decrypt it even with the servers' help.
Only a holder of the key can give it to them later. The second case looks like any honest appointment. Closing it would make each one, and each enrolment of an administrator's device, replace every key and hold up all saves, and the thief would still have the first.

A second reader checked that argument, and it holds. Let Bob demote Alice, replace the key, and have Carol save and go away. If Alice was the thief, then nothing that she and the servers hold may open the file.
If Bob is the thief, they hold the same, and he need add nothing when he appoints her again. Refusing every save under a sole administrator, or making a demotion take two, would keep a team with two administrators from shutting out a thief.
The argument does not rule out that Carol's device hands the key over by itself when it is next online. That would take a way for those who are no administrators to make grants, and would not help if her device is lost.

A holder can give the key back: make her an administrator, and have her repeat the revocation (`TestAWriterWhoIsAppointedPassesOnAKeyThatAThiefKeptBack`).
`TestWhatIsSavedWhileAThiefIsTheOnlyAdministratorCanBeReadByTheNext` is marked as expected to fail.
