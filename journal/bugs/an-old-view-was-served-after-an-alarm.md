# A `--stale` mount served a fork after its alarm

**How it showed.** `compare` had said "forked", and the device's `--stale` mount went on showing the forked branch for up to ten seconds. A tester of the client's fixes found it.
A mount of the past did so for as long as it ran.

**Cause.** Such mounts answer from a view in memory, and looked only at its age and at the device's own updates.

**Fix.** While the device has an alarm, or a colleague's note that awaits its proof, each call that takes a path goes through the device, which refuses it or waits for that proof.

**Test.** The scenario `old-view-is-served-after-an-alarm`. No test covers the note that awaits its proof.

**Cost.** Each lookup on such a mount takes the device's mutex for a moment, as one under a lease does. That was not measured.
