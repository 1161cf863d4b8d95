# A thief stopped devices from swapping notes by revoking one

Date: 2027-01-06. Status: current. Fixed, unless he also removes its node. A [reviewer of the fixes for forks](reviewing-forks.md) found this bug.

**How it showed.** The servers kept Bob on a branch where a stolen administrator's key still ruled, and the thief revoked Alice's device there. Bob's device then neither took her calls nor called her, so only notes that were swapped by hand showed the fork.

**The cause.** A revocation decided who may show a fork, though it could itself be part of one. But simply to take a revoked device's notes would undo the only cure for a colleague who sends false ones.

**The fix.** If an exchange is refused, the caller tries the service `forkguard1/appealed-notes` (`gossip/appeal.go`). Whichever end is revoked shows its brief note first, and the other looks at that without changing anything (`verify/appeal.go`).

- If the note shows a fork, or is of an earlier generation and under a policy that the reader has never had, the reader answers with its own brief note.
- The reader raises the alarm only if a node that still serves has signed the head that shows the fork. It makes none of the allowances of a device that cannot prove its nodes.
- Otherwise the revoked device gets nothing, as before.

**The tests.** `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOne` has either device call, with and without a resume by the thief.
`TestARevokedDeviceCannotAppealWithAMadeUpBranch`, `TestARevokedDeviceCannotAppealWithARemovedNodesKey` and `TestAHostilePeerChangesNothing` show that a revocation still shuts a device out.

**The cost.** A refused exchange takes one more connection. A revoked device can send 2 MiB, in one of the two places for long introductions.
One that holds a head from a fork, or from before a restore that lost an amendment, can go on reading brief notes: heads, counters, and the amendments that admitted nodes or began the generation.
If a node has signed a fork for it, it can raise the alarm until that node is removed.

## What is left

If the thief has also removed the node that signs Alice's heads, Bob answers but raises no alarm. She then finds the fork, unless her generation is later than his
(`TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndRemovedItsNode`, expected to fail). The same holds for a node that was admitted on her side only.

No fix is possible that keeps the cure. That test has the very same set-up as `TestARevokedDeviceCannotAppealWithARemovedNodesKey`, in which the revoked device is the thief's.
If Bob raised the alarm there, whoever once stole a node's key and a device's could stop every listening device again after each recovery.

Devices that have each revoked the other make no appeal. Nor is one heard that the thief has enrolled on his side (`TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOne`, expected to fail).
No fix was tried for that. To hear every stranger would give brief notes to anybody who has a copy of some evidence.
