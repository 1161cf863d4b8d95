# A refused unlock left a lock that outlived its process

**How it showed.** An unlock that would have split a lock into 65 ranges failed with `ENOLCK`. Its program then closed the file and ended, but nobody could lock that byte until the mount was stopped.
A tester of the client's fixes found it.

**Cause.** The mount forgot the range although the unlock had failed, so nothing released it, and the client went on renewing it.

**Fix.** The mount forgets only what the client has given up. The close of the only descriptor that a lock was taken through releases it in one step, which splits nothing.

**Test.** `TestARefusedUnlockLeavesItsRangeForTheClose`.

**Cost.** None.
