# Deferred appends to a rotated log wedged the queue

Date: 2027-01-10. Status: fixed. It was never released.

**How it showed.** An independent test of the new queue found it. With two appends queued, a lost lease and a rotated log, the mount spun for ever, and so did the next command on its home.

**Cause.** Our own change. A batch that was refused was halved, and then widened again to all appends to its file, so it was never alone.

**Fix.** A batch only shrinks until it is saved or given up.

**Test.** `TestQueuedAppendsMeetEveryFateOfTheirLog`, and the scenario `deferred-appends-to-a-rotated-log-wedge-the-mount-and-its-home`.

**Cost.** None.
