# A thief's devices outlived his revocation

2027-01-05

## How it showed

A thief enrolled a device with a stolen administrator's key. `revoke` shut out the stolen key, granted the new keys to that device, and succeeded.

## The cause

The history shows which key enrolled a device, and not who held that key. Revoking all of them would shut out everybody whenever a founder's laptop is replaced, so `revoke` only listed them.

## The fix

The devices that a key has enrolled and the administrators that it has appointed, also through one another, are its **appointees**. While any of them has its rights, `revoke` and `user admin NAME no` fail and name them.
The key itself is shut out all the same, so that a thief cannot put off his revocation by enrolling somebody. `--appointees revoke` takes all their rights in one amendment, so they cannot outrun it by
enrolling one another. `--appointees keep` accepts them. Programs get `ErrAppointees`, and answer with `RevokeAppointees` or `KeepAppointees`.

A device trusts only itself, its user's appointment, and what it did itself. It does not even trust the last when it takes away its own rights.

## The tests

`TestADeviceThatAThiefEnrolledOpensNothingAfterHisRevocation`, `TestANewLaptopDoubtsAllThatTheOldOneDidAndNothingOfItsOwn` and `TestRevokeFailsUntilItIsToldWhatBecomesOfAppointees`.

The first took it for granted that a plain revocation succeeds. It now demands that this fails with the very names, and that the thief reads nothing after the one that succeeds.
Four tests revoke a thief whose appointees must stay for what they test next, and now say so with `KeepAppointees`: `TestARevokedDevicesAppointeesAreListed`, `TestAnUnusableWrapKeyBlocksNoRevocation`,
`TestRecoveryWaitsUntilAThiefsGrantsAreWithdrawn` and `TestRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator`.

## The cost

Revoking or demoting an honest administrator who has approved people now takes `--appointees keep`. A script without it gets exit code 1, although the key is shut out.

## A thief who came before the revoking device

At first a device trusted what a key had done before it gave that device its rights, so that replacing a founder's laptop needed no flag. But a thief with a copy of the key can enrol a device before its owner
enrols her new laptop. `revoke` then succeeded, and his device got the new keys. To that laptop this is exactly the history of a founder who enrols a colleague and then replaces her machine, so the command now fails in both.
An administrator who stepped down was likewise told nothing of what a copy of his key had done.

The tests are `TestADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing` and `TestAKeyThatGivesUpItsOwnRightsNamesItsAppointees`.

The cost is that replacing a founder's laptop takes `--appointees keep`, and that `--appointees revoke` then shuts out everybody whom she approved.
The tests that replace or demote an honest founder now say that they keep her appointees, and demand what they did: `TestZonesFollowTheirReaders`, `TestAnAdministratorsNewDeviceReadsThePastOfARetiredZone`,
one line in `cmd/forkguard/people_test.go`, those in `hostile/branch`, and the scenarios `history-of-a-former-zone-is-lost` and `snapshot-of-a-retired-directory-is-lost`.
`TestANewLaptopDoubtsOnlyWhatTheOldOneDidAfterEnrollingIt` demanded the bug. Its successor demands that more are named.
The first reproductions of those two scenarios, and of a revoked founder who blinds both sides of a fork, stop at their revocation for the same reason, and pass once they keep the appointees.
