# A log that was rewritten was read with its new bytes and its old length

**How it showed.** Bob followed a log of 110 bytes, which Alice replaced with 200 others. His next read gave the first 110 of those, a version that never was. A tester of the client's fixes found it.

**Cause.** The mount moves a log to its newest version when the kernel asks for its size before a read. It drops the old pages meanwhile, and the kernel then ignores the answer.

**Fix.** The mount [has the kernel ask again](a-lock-holder-read-zeros-past-the-end.md) before it answers.

**Test.** `TestAFollowedLogThatIsRewrittenIsReadWhole`.

**Cost.** One more request from the kernel when a read finds that a log has another size, which is at most four times a second for each log.
