# Devices that turned each other away missed their fork

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed. This was left open by [the fix that let a revoked device appeal](a-thief-stopped-gossip-by-revoking.md).

**How it showed.** On his side of a fork, a thief with an administrator's key enrolled Carol and revoked Alice. On Alice's side that key was revoked, so Carol was a stranger there. Calls in either direction raised no alarm.

**The cause.** In an appeal, the device that is turned away shows its note first. Here each waited for the other. To show a whole note regardless would give any revoked device the team's later counters and amendments.

**The fix** (`gossip/appeal.go`). The caller begins again, and the two show each other only their heads, with no counters or amendments (`HeadNote`). The listener does so only for a device that may appeal, and [adds its enrolment](a-revoked-device-read-later-enrolments.md) only for one with another policy.
Devices that turn each other away have different policies, so the one with the longer history can see from a head alone that the other is elsewhere. It then shows its whole note, and the appeal goes on as any other.
The alarm needs the same proof as before, so this adds no false one.

**The tests.** `TestDevicesFindTheirForkOverTheNetworkThoughEachTurnsTheOtherAway` fails without the fix. It now has either device call, either history be the longer, and a resume or a new node.
`TestADeviceThatPretendsToTurnAnotherAwayGetsOnlyItsHead` has honest servers.

**The cost.** A call to a device that shows no note takes one more connection. A plea can end with a flag, and an older program hangs up on that, which is where the exchange ended before.
A revoked device, or whoever answers at a peer's address, can learn a signed head: a size and some hashes. A revoked device that keeps one which a restore later cuts off can then read whole notes, as the holder of any such head can.

The limits of an appeal remain: a fork can still be missed if the node that signs one side's heads is [removed](a-thief-stopped-gossip-by-revoking.md#what-is-left) or [unknown](an-added-node-hides-a-fork-from-an-appeal.md#what-is-left) on the other.
