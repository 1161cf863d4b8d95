# A revoked key opened new files

2027-01-05

After `revoke` or a demotion had returned, keys that had lost their access could still open new files, in four ways.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A thief with an administrator's key had another device's grants wrapped to his own key, or hid behind a decoy of his device's name. | An amendment could change names and wrap keys. | Apply refuses that, a second device of the same name, and a name that no command line can spell. | `TestNoAmendmentChangesWhoIsWho`, `TestBadEdits` |
| An administrator demoted himself and kept the keys. A true demotion then found nothing to change. | The client inferred from the policy whether keys needed replacing. | A demotion, and revoking a device again, always replace every key. | `TestDemotingAnAdministratorWhoSteppedDownReplacesEveryKey`, `TestRevokingADeviceAgainReplacesEveryKey` |
| A save that began after `revoke` had returned reached the node under the old keys. | A device trusted its keys for ten seconds after an answer, and the command did not wait for that. | It trusts them for two seconds. A command that outdates keys waits until those are over. | `TestNoSaveLeavesUnderTheOldKeysOnceAccessHasBeenTakenAway` |
| The servers applied on a branch an enrolment or a promotion that they had called not saved. `resume` kept it, and granted the new keys. | `resume` took nothing back unless amendments had been cut off. | It also does if the branch begins with an amendment of its own that its history lacks. | `TestResumeTakesBackItsOwnAmendmentThatHadFailed` |

A [reviewer of revocations](../attacking-the-changes.md#the-last-fixes) found the decoy and the self-demotion, and reviewers of the client and of the defences against hostile users reproduced all four ways at commit 17496af.

## The cost

A save that comes two to ten seconds after its device's last answer waits for one more round trip. `revoke`, removing a reader, making a directory private
and an administrator's command that finds nothing to change each take 2.2 seconds. A history in which a stolen key renamed something no longer passes an audit.

## Tests that changed

Since nothing can be renamed, `resume` no longer undoes renamings. `TestResumeUndoesAThiefsChangesOfNamesAndKeys`, `TestRecoverRefusesDevicesThatAThiefRenamed` and three cases of
`TestEveryGrantOfAUsurperIsAnObjection` made such edits. `TestNoAmendmentChangesWhoIsWho` now demands that each is refused, and `TestAUsurpersEditsAreHeldAgainstWhatWasCutOff` has cases for a device
that a thief enrols on the branch with another name or wrap key. In `TestRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator` the thief enrols the newcomer under that name himself.
`TestHonestServersShowNobodyAnUpdateUnderOutdatedKeys` saves while the rule's command is still waiting, as it is too late afterwards. The test of the ten seconds now demands two.

## What is left

[Devices that a thief enrolled](what-a-thief-leaves-behind.md) look like any others, so `revoke` asks about them. [Another device's failed amendment](resume-kept-another-devices-failed-amendment.md) is now taken back too.
