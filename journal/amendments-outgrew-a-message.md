# No device could catch up on more amendments than a message holds

**How it showed.** A thief with an administrator's key made 40 MB of amendments while the other administrator's device was closed. That device then never got an answer, and so could not revoke him.
A developer found it while testing [revocations in parts](a-thief-filled-the-policy.md#a-revocation-that-was-too-large), whose own amendments can double what the thief has made.

**The cause.** A reply that jumps to a vouched head carries every amendment on the way, and a message holds 32 MiB. A device also asked a node for all amendments in one call:
to pass over a key that was kept back, to check an invitation, for `log`, and to read a state under an earlier policy.

**The fix.** A node makes no jump over more than 28 MiB of amendments. It has the device replay, until the rest is less. In those four cases a device uses the amendments that it has kept, if it has them all.

**The tests.** `TestADeviceCatchesUpOnMoreAmendmentsThanAFrameHolds`, and for the key `TestAThiefCannotBlockHisRevocationByFillingThePolicy`.

**The cost.** Such a device replays the history up to those amendments, and a new one starts from the genesis. No format changes.

## What is left

Epochs that have expired cannot be replayed. So once over 32 MiB of amendments have expired, a device that lacks them cannot catch up, and none can join.
`TestADeviceCatchesUpOnMoreExpiredAmendmentsThanAFrameHolds` is marked as expected to fail. By the code, `resume` and `recover` fail in such a team too, expired or not, as they still ask for all amendments in one call.
A fix must let a device take amendments in several messages before it accepts a head. That changes the protocol and the verifier, and was not tried.
