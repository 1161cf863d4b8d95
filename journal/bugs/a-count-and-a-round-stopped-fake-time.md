# A count and a round of garbage collection stopped a test's clock

**How it showed.** Running the fast tests again and again, `TestDevicesComeBackAfterTheRetentionPeriod` once hung.

**Cause.** A count and a pruning share a mutex, and its holder sleeps between steps. Fake time stands still while anybody waits for a `sync.Mutex`. On a real node that wait could not be given up, so a stop waited too.

**Fix.** The locks that are held across a sleep are now channels (`sys/longlock`): that one, the ledger's for pruning and backfilling, the one for cutting the log, and the two that the blocks already had.

**Test.** `TestACountThatWaitsForAPruningShowsItsProgressAndCanBeStopped`.

**Cost.** None that was measured.
