# Four flooders met only the ration

Date: 2027-01-09. Status: fixed. The fix held back honest build machines, and is [replaced](../one-fair-scheduler.md).

**Found by** a review of the known issues. The others' operations took longer. No answer was wrong.

**Cause.** A device [got a window](../overload-and-floods.md#one-device-floods-with-saves) only if it made over a quarter of all updates.

**Fix.** It now gets one if it makes over four times the average of the devices at work. So in a large team a smaller bulk load can be slowed, while delays are above the usual. If a quarter of all devices flood, that is an overload. The effect on latency was not measured.

**Test.** `TestFourFloodersAreHeldToAWindow`, which was expected to fail before.
