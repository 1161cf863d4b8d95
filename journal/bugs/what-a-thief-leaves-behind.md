# A thief's devices outlived his revocation

2027-01-05

## How it showed

A thief enrolled a device with a stolen administrator's key. `revoke` shut out the stolen key, granted the new keys to that device, and succeeded.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

## The cause

The history shows which key enrolled a device, and not who held that key. Revoking all of them would shut out everybody whenever a founder's laptop is replaced, so `revoke` only listed them.

## The fix

The devices that a key has enrolled and the administrators that it has appointed, also through one another, are its **appointees**. While any of them has its rights, `revoke` and `user admin NAME no` fail and name them.
The key itself is shut out all the same, so that a thief cannot put off his revocation by enrolling somebody. `--appointees revoke` takes all their rights in one amendment, so they cannot outrun it by
enrolling one another. `--appointees keep` accepts them. Programs get `ErrAppointees`, and answer with `RevokeAppointees` or `KeepAppointees`.

A device takes it that the keys to which it owes its own rights were in honest hands until they passed those on. The ordinary users' devices that they enrolled up to then are listed, and fail nothing.
An appointment counts for that only if it was the user's first, and [no other device has made another](a-thief-hid-a-device-behind-an-appointment.md), or a thief could cover his tracks with one.

## The tests

`TestADeviceThatAThiefEnrolledOpensNothingAfterHisRevocation`, `TestANewLaptopDoubtsNoColleagueWhomTheOldOneEnrolledBeforeIt` and `TestRevokeFailsUntilItIsToldWhatBecomesOfAppointees`.

The first took it for granted that a plain revocation succeeds. It now demands that this fails with the very names, and that the thief reads nothing after the one that succeeds.
Four tests revoke a thief whose appointees must stay for what they test next, and now say so with `KeepAppointees`: `TestARevokedDevicesAppointeesAreListed`, `TestAnUnusableWrapKeyBlocksNoRevocation`,
`TestRecoveryWaitsUntilAThiefsGrantsAreWithdrawn` and `TestRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator`.
The tests in `hostile/branch` enrol their cast in one amendment and not one by one, so that the founder's laptop has no reason to doubt the others.

## The cost

Revoking or demoting an honest administrator who has approved people now takes `--appointees keep`. A script without it gets exit code 1, although the key is shut out.

## An administrator who came before the revoking device

At first all that such a key had done earlier was trusted. A thief could so keep an administrator's rights through a `revoke` that succeeded. Now other administrators, their devices and their appointees are named whenever they were added.
A key that gives up its own rights also names its appointees, where it used to trust itself.
The tests are `TestAnAdministratorThatAThiefLeftBeforeTheRevokingOneOpensNothing` and `TestAKeyThatGivesUpItsOwnRightsNamesItsAppointees`.
The cost is that replacing a founder's laptop takes `--appointees keep` if she has appointed another administrator or has a third device.

## What is left

A thief with a copy of a key can enrol an ordinary user's device before its owner uses that key to enrol her new laptop. To that laptop, this is exactly the history of a founder who enrols a colleague and then replaces her machine.
No program can succeed in one case and fail in the other. Failing in both was built, passed the test, and was undone. It broke every script that replaces a laptop.
Its error named everybody whom the founder had ever approved, so the thief stood out no more than in today's list, and the remedy that it offered, `--appointees revoke`, shut all of them out for good.
`TestADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing` is marked as expected to fail.
