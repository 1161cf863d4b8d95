# Rounds of collection waited for a checkpoint by chance

**How it showed.** `TestNodesThatRestartOftenFreeBlocks` took 52 to 83 of its 180 seconds, where its periods need about 20.
That test found this bug; who ran it was not recorded.

**Cause.** Each round waited for the node's next checkpoint, which comes at random within three seconds. So a restart often caught some nodes after their sweep, and one before it.
That one then repaired the others' garbage, which counted as used again, and the wait began anew.

**Fix.** A round asks for its checkpoint, unless rounds are at most three seconds apart. The test is unchanged. It took 21 to 35 seconds in 17 runs, and 67 in one on a starved machine.

**Cost.** One more checkpoint in each round, which is once a day with the usual retention.
