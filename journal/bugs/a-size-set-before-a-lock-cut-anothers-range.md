# A size that was set before a range lock cut off another machine's range

**How it showed.** Alice opened a file with `O_TRUNC`, or called `ftruncate`, and then locked its first 100 bytes. Bob locked, wrote and synced the next 100.
When Alice closed the file, his bytes were gone. A tester of the mount's fixes found it.

**Cause.** [The earlier fix](ftruncate-cut-another-machines-range.md) covered only an `ftruncate` under the lock. Any other cut stayed in the draft, and was repeated on the newest version.
A draft that was written before the lock, and not under it, even replaced the whole file.

**Fix.** When a range lock is granted, the file's drafts count as written under it, and a cut is saved if others may lock what lies beyond it. `O_TRUNC` under such a lock is saved at once.
A cut with no lock still takes effect when it is saved, so it removes what others wrote between the call and the lock. That is [an open bug](a-cut-with-no-lock-erased-a-later-save.md).

**Test.** `TestWhatCameBeforeARangeLockKeepsAnotherMachinesRange`.

**Cost.** One more update for such a cut. Releasing a range lock now also saves what was written to its file before it was taken.
