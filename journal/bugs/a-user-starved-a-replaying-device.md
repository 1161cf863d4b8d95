# One user starved a device that accepts no vouches

**How it showed.** The fault campaign failed under `hostile-user`: its device that accepts no vouches finished nothing for a minute.
[An earlier entry](../a-replaying-device-under-overload.md) has the runs.
The fault campaign found this bug.

**The cause.** Such a device must replay the history up to each of its operations. If the history grows k times as fast as the device replays,
each operation takes k times as long as the last, so no patience helps. The [ration](../rationing-the-history.md) was fixed, and cannot suit every device.

**The fix.** A node knows which replies it has sent such a device, and the device's vouches say when it has replayed them. That gives its speed.
If 256 KiB are outstanding, and the oldest for 300 ms, the node tells all nodes that speed (`front/lag.go`). For five seconds the heavy users
together then get half of it. No ration falls under 256 KiB a second, and a device that has replayed nothing for ten seconds slows nobody.
While such a device is at work, a user's bucket holds one second and not eight, since a full one could be spent before the first report.

A renewal cannot overtake an update that waits for the ration, so a user who only pretended to lag could have cost a writer its locks. A session
with holds therefore has its updates let through on credit, and is then asked to pause before it signs more (`front/pause.go`).

A related cause stalled an ordinary device on a slow link: it was asked to vouch again and again, and its own saves waited behind replies of 3 MB.
A voucher is now sent no more while it has over 1 MiB to replay, and one that was slow rests four times as long as its replay took.

**The tests.** `TestADeviceThatReplaysEverythingKeepsUpOnASlowLink` and `TestAWriterWhoIsSlowedForALaggingDeviceKeepsItsLock` in `lab/abuse`,
`TestAPauseAndARecallCostNoLock` in `client`, and `TestRationsFollowTheSlowestReplayer` in `front`.

**The cost.** Bulk loads are slower while any device replays everything, and any user can hold them to the floor by pretending. The protocol has
one more message between nodes, and one more frame in a session.

**What is left.** Many users who each stay under the floor can together still outrun a very slow device: with twenty who each add 200 KB a second, the sixth save of a device on 8 Mbit/s took over 20 s.
`TestAReplayingDeviceThatLightWritersLeaveBehindCatchesUp` demands what does hold. `TestManyLightWritersDoNotLeaveAReplayingDeviceBehind` is expected to fail.
Its link has a tenth of that speed, since on a crowded machine the writers often did not outrun the faster one.
And a writer that has signed more than its credit at once can still lose a lock while a device lags.

## Why the floor stays

A fix was built, and taken out again. It had no floor, and shared half of the slowest device's speed among all users who had just written or were in debt. The marked test passed.
The same twenty writers were then run for 40 seconds beside a report of a device that replays next to nothing, which any user can cause:

| | their updates | the longest save of one byte by another user |
| --- | ---: | ---: |
| with the floor | 1,600 | 0.4 s |
| without | 60 | 15 s |

No rule can have the one without the other. The device must receive all that is written, so it keeps up only if the writers together are held to its speed.
A user who reads his socket that slowly on purpose sends the very same messages at the same times, so he holds them to that speed too. A lower floor only moves the number of writers at which the device falls behind.

Nodes could go below the floor just for devices that an administrator has named. That needs a new setting in the policy, and one such device on a bad link would then stall the team as in the table. It was not built.
