# A truncation yielded to its own deferred write

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. `fsync` and `close` confirmed an empty file that kept its text. The test suspected the same of a purge, rightly.

**Cause.** A write from a lost lease was encrypted anew, and the truncation took the new hash for another machine's save.

**Fix.** A queued write keeps its content, which also keeps open descriptors valid. And [the one decision](../one-decision-for-unsaved-writes.md) asks whether a version has only been stored anew.

**Test.** `TestATruncationDoesNotYieldToItsOwnDeferredWrite` and `TestATruncationDoesNotYieldToTheSameVersionStoredAnew`.

**Cost.** A comparison of contents, only where size and mtime are equal.
