# An update that changed nothing passed a lost lock

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. `EnsureDir` in a protected directory succeeded under a lock that a colleague held.

**Cause.** A rehearsal stood for an update that writes nothing, and no rehearsal looks at fences.

**Fix.** Such an update is sent if it has a fence.

**Test.** `TestAnUpdateThatChangesNothingInAProtectedDirectoryNeedsItsLock`.

**Cost.** One update in that case.
