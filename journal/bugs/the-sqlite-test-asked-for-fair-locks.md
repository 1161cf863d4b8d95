# The test of SQLite asked for fair locks

**How it showed.** A developer of the mount saw `TestSQLiteLosesNoCommittedRow` fail once on a busy machine, with "gave up waiting for bob to commit" after a minute.
In six more runs Bob's first two rows took from 2 to 51 seconds, while Alice kept committing. Six runs of 9962793, from before the latest fixes to the mount, gave up to 22 seconds.

**Cause.** The test was wrong. Both machines began a new transaction as soon as the last had ended, and each had to commit within a minute.
But SQLite never waits for a lock: it tries, sleeps and tries again. Nor would waiting help, as [waiters have no order](../../docs/mount.md#locks).
A transaction takes four calls to reach its write lock, and each costs an update. Alice began first, and her calls were about twice as quick as Bob's,
so she mostly had that lock again before he reached it. Once he had won, they took turns.
In a trace of the system calls of both, each of the 123 refusals that kept Bob from beginning overlapped a time in which Alice's SQLite had the write lock.

**Fix.** While the test waits for a row of one machine, the other may commit ten. Then it begins no transaction until that row is committed, and after that they compete again.
The faults, the rows that are awaited, the minute and the checks of the database are as before. The mount is unchanged.

**Cost.** The test no longer asks that a machine wins against a rival who never rests. That was never promised, and [a busy lock still has no queue](../reviews/reviewing-the-mount.md#a-busy-lock-has-no-queue).

**Test.** `TestSQLiteLosesNoCommittedRow` passed 15 times in 15 on the same busy machine, and no wait took ten seconds.
It fails with lost rows if the mount keeps its locks to itself, and at the minute if the mount stops releasing them.

A second reader agreed that the old test was wrong. The new one failed on each of four bugs that this reader planted in the locks.
