# An interrupted restore served an empty history

2027-01-05

**How it showed.** `node restore` was killed on each of three nodes, and they were then started. They elected a leader and served a file system with no files and no users but its founder, who raised the alarm. The backup was unharmed.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** A restore writes the blocks, then a log that starts at the backup, and the ledger last. A node that finds that log and no ledger makes one from the genesis.

**The fix.** A restore keeps a file `restoring` in the data folder until it has finished. A node that finds it refuses to start, and says what to do.
So does one that finds `ledger.copy`, which the restore makes before that file. On a new machine it would have started as for the first time.

**The tests.** `TestANodeDoesNotStartFromAnInterruptedRestore` and `TestANodeDoesNotStartFromARestoreThatWasKilledWhileItCopiedTheLedger`.

**The cost.** None. A restore that `17496af` left unfinished has no such file.
