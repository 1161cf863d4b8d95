# Mapped writes after close were dropped

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. What was written through a mapping after `close`, and could not be saved, was kept nowhere, and no call failed.

**Cause.** `Release` only logged the failure.

**Fix.** The file is copied to `unsaved/` in the home if that has room, and its next `fsync`, rename or link on that mount fails once. The writer itself cannot be told: the kernel sends `Release` after `munmap` has returned.

**Test.** The scenario `mapped-writes-after-close-are-dropped`.
