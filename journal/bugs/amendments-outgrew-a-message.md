# No device could catch up on more amendments than a message holds

**How it showed.** A thief with an administrator's key made 40 MB of amendments while the other administrator's device was closed. That device then never got an answer, and so could not revoke him.
A developer found it while testing [revocations in parts](a-thief-filled-the-policy.md#a-revocation-that-was-too-large), whose own amendments can double what the thief has made.

**The cause.** A reply that jumps to a vouched head carries every amendment on the way, and a message holds 32 MiB. A device also asked a node for all amendments in one call:
to pass over a key that was kept back, to check an invitation, for `log`, and to read a state under an earlier policy.

**The fix.** A node makes no jump over more than 28 MiB of amendments. It has the device replay, until the rest is less. In those four cases a device uses the amendments that it has kept, if it has them all.

**The tests.** `TestADeviceCatchesUpOnMoreAmendmentsThanAFrameHolds`, and for the key `TestAThiefCannotBlockHisRevocationByFillingThePolicy`.

**The cost.** Such a device replays the history up to those amendments, and a new one starts from the genesis. No format changes.

## Amendments that have expired, and `resume`

**How it showed.** Epochs that have expired cannot be replayed. So once over 32 MiB of amendments had expired, a device that lacked them could not catch up, and none could join.
And `resume` and `recover` got no answer in such a team, expired or not, as they asked for all amendments in one call.

**The fix.** A node answers that call with as many as fit. A device that gets a large answer checks it, and asks the same node for the rest (`laterPages` in `device/archive.go`).
A jump to the horizon leaves out amendments that do not fit. The device fetches them by that call, and puts them into the reply before it is verified (`supplyAmendments`). So the verifier is unchanged.

**The tests.** `TestADeviceJoinsAfterMoreAmendmentsHaveExpiredThanAFrameHolds` has a real node, and needs both parts. `TestADeviceCatchesUpOnMoreExpiredAmendmentsThanAFrameHolds` checks the reply's size.
A trial of `resume` and `recover` over 35 MB of amendments got no answer before the fix, and passed after it. It took 40 s of CPU time, so it is not among the tests.

**The cost.** No format changes, but an older program takes such a shortened answer for a false one, where it used to get none. A hostile node can make a device fetch the amendments in vain, for up to two minutes.
That is also all the time that a fetch has, and a page of 31 MiB has 12 s at most, so catching up so still takes a link of over 20 Mbit/s.
