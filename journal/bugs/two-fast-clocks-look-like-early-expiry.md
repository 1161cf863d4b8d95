# Two fast clocks look like early expiry

Date: 2027-01-10. Status: a limit if all nodes were as fast, and open if only some were.

**How it showed.** A device and its node both had a clock that was a month fast. Both were set right, and the device stayed away until that date had
come. It then reported tampering, though the servers had expired only what was due. A review of the manual's limits counted this as a wrong answer.

**Why it cannot be fixed if all nodes were as fast.** The device holds that it worked at a time T, that its node agreed, and that it is now less than half a period later. It is shown a
horizon beyond that work, with marks that are a period old. If T was true, the servers and two users have backdated those marks to hide a false epoch, and the
specification promises tampering. All that the device has stored and is sent is the same in both cases. A clock that was set back while it did not run leaves it no trace.

We first held that this covers any cluster. An independent review showed that it does not: a device that also asked other nodes for their dates, when it notes one of its
own, would tell one fast node among right ones. That gives lying servers nothing, since its own node's date can already turn tampering into `ErrClock`. It is not built.

A slow clock is alike. The marks are too young by the only clock that the device may trust, just as when servers expire history early. It then accuses nobody, since its
node's date differs, but it cannot accept the horizon.

**What was done.** The error says that two fast clocks would explain it, with the date to check and the way out. It raises no alarm, and ends by itself.

**The test.** `TestAClientWhoseNodeWasAsFastIsToldThatClocksMayBeTheCause`, and `TestOneFastNodeAmongRightOnesLeadsToNoAccusation`, which is expected to fail.

**The cost.** None.
