# A `close` confirmed an `fchmod` that was dropped

**How it showed.** While another program had unsaved writes and the home was full, `fchmod` and `close` both succeeded, and the mode was never saved. A tester of the mount's fixes found it.

**Cause.** The kernel names no descriptor for `fchmod`, so the mount guesses by the thread. If another thread had opened the file, its `close` was taken for [a bystander's](a-close-failed-for-anothers-append.md).

**Fix.** Once attributes have joined a draft with no descriptor, every writer's `close` reports a failure to save it.

**Test.** `TestACloseFailsIfAnotherThreadsFchmodIsNotSaved`.

**Cost.** In that case a true bystander's `close` fails too, as it used to.
