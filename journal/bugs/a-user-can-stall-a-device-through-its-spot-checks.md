# A user can stall a device through its spot checks

Date: 2027-01-05. Status: a known limit.

**How it shows.** Dave's link carries 2 Mbit/s, and Mallory saves updates with witnesses of 3 MB. Dave picks some to replay, they take too long to arrive, and he finishes nothing until they have.
A [reviewer who attacked spot checks](../attacking-the-changes.md#leases-locks-hard-links-limits-and-spot-checks) found this bug.

**The cause.** Mallory may add 64 MiB at once, and 8 MiB a second. Dave must have replayed each pick within a minute, in which his link carries 15 MB.

**What was tried**, in one run each, and taken out again:

| change | Dave stalled after |
| --- | --- |
| Bytes that are still arriving put a pick's deadline off, within the minute. | 73 s |
| That, and the node slows the heaviest users to their floor 3 s into the attack, as it does for a device that replays everything. | 64 s |
| The same from the attack's first moment, which no real report of lag could achieve. | 69 s |

The floor of 256 KiB a second is more than this link carries, and a pick that has been drawn cannot be dropped, or servers could have the false one dropped.

A third attempt went as far as any ration could. From before the attack, Mallory's updates had no burst and 64 KiB a second, a quarter of the link, and every pick had the full minute at once. Each case was run once.

| Mallory's updates | Dave |
| --- | --- |
| 3 MB each, on one thread or on four | did not stall in 140 s |
| a single one of 15 MB, which the meter allows | stalled after 64 s |

So no ration is enough: the meter's limit would have to fall as well, which changes what apply accepts. The attempt also holds a user to about 130 small files a second, and was taken out again.

**Why no change to the device alone can do it.** It cannot tell a slow link from servers that send true epochs slowly in order to hide a false one. Waiting longer than the minute would weaken that promise.
A fix must keep the history from ever growing faster than the slowest busy device can check it, before any attack. That would hold every user of a team to its slowest link.

**The test.** `TestADeviceThatItsSpotChecksHaveStalledGoesOn` in `lab/abuse` demands what does hold.
