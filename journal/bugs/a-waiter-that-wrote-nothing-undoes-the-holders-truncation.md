# A waiter that wrote nothing undid the holder's truncation

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of locks. Two machines opened one new file. The lock's holder emptied it, and it kept its text.

**Cause.** A lock needs an entry, so the waiter's empty draft was saved. It had joined the other machine's file by then, and wrote the same bytes anew. The holder's truncation [yields to any later save](../a-late-truncation-yields.md).

**Fix.** A draft that changes no byte saves only its attributes, so the file keeps its contents' hash. Such a save is never deferred.

**Test.** `a-waiter-that-wrote-nothing-undoes-the-holders-truncation` and `TestAWaiterThatHasOnlySetAModeUndoesNoTruncation`. Both were seen to fail at 939509c.
