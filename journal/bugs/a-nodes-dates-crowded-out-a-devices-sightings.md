# A node's dates crowded out a device's sightings

Date: 2027-01-05. Status: current.

**How it showed.** A device keeps the dates of a few epochs that it saw made, and refuses a horizon that contradicts them. A node answered ten seals in a row with dates that were ever further behind.
The device then knew of no earlier epoch, which broke [the promise about audits](../../docs/history.md). With users who backdate their marks, servers could have put a false epoch behind the horizon before that device audited.
A [reviewer of the fixes for commands](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** Since [the fix for a fast clock](a-shortened-retention-turned-a-fast-clock-into-tampering.md), a sighting was kept at once if the device's clock seemed twice as far ahead as at the last.
The node chooses that, and there was room for eight.

**The fix.** At most two are kept in the time in which one is due, and there is room for sixteen. So they always reach as far back as eight did with an honest node.

**The test.** `TestANodesDatesCannotMakeADeviceForgetWhatItSaw` in `device`.

**The cost.** The home's file of sightings can hold sixteen, and an older program ignores one with more than eight.
