# A write before a `flock` erased the next holder's

**How it showed.** Alice wrote or truncated a file, took its `flock` and released it. Bob locked it, saw the old contents, wrote and synced. Alice's `close` then erased his bytes.
A tester of the mount's fixes found it.

**Cause.** [An earlier fix](a-size-set-before-a-lock-cut-anothers-range.md) counted such a draft as written under the lock, but only for `fcntl` locks.

**Fix.** It does so for `flock` too, unless the draft is [known to be another program's](a-bystanders-failed-lock-saved-half-a-file.md).

**Test.** `TestWhatCameBeforeAFlockIsSavedByTheUnlock`.

**Cost.** Releasing a `flock` also saves what its holder wrote before taking it.
