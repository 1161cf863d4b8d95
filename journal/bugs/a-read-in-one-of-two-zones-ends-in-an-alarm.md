# A read in one of two zones can end in an alarm

Date: 2027-01-10. Status: open.

**How it showed.** A cluster has two zones, from an earlier release or after its third was drained. A device reads while one is silent, and the other is then lost.
After the rebuild the device has an alarm, though no server lied and no confirmed save is missing. A review of the manual's limits counted this as a wrong answer.

**The cause.** A read's ticket goes into an epoch, which [only the zone that runs has](two-zones-cannot-protect-a-save.md). The rebuilt cluster lacks a head that its nodes
have signed, and to the device that is what a rollback looks like. The read may also have shown a save that was ordered, never confirmed, and is now gone.

**What was considered.** No device can let that pass. The servers could hold back reads as they do saves. But then one silent zone stops all work, where the manual
promises that reads go on, and the administrator needs a read to drop the zones, so her devices would keep the alarm. We weighed no other way, and built nothing.

**The test.** The scenario `a-read-in-one-of-two-zones-ends-in-an-alarm`, which is expected to fail.
