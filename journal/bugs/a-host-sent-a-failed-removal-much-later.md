# A host sent a failed removal much later

Date: 2027-01-05. Status: current.

**How it showed.** While a mount or a `watch` held Bob's home, his `rm -r` got no answer and exited 3. Whenever the servers came back,
the host sent it, and removed what Carol had saved there meanwhile.
A [reviewer of the fixes for commands](../reviews/reviewing-commands.md) found this bug.

**The cause.** [A stale removal was withdrawn](a-failed-removal-landed-much-later.md) only if an earlier process had signed it.

**The fix.** The same holds within a process, once `Apply` has returned without an outcome. One that is signed goes redacted. One that
waits in the slow lane, as for a protected directory, is never signed. The log says so, and the updates behind it are made again.
The mount's own removals are withdrawn [only if their call was interrupted](an-interrupted-rm-removed-newer-work.md), since it otherwise waits for their outcome.

**The test.** `TestARemovalThatWasGivenUpOnIsNotSentMuchLater`, and the scenario `failed-rm-lands-later-through-a-host`.

**The cost.** Such a removal must be made again.
