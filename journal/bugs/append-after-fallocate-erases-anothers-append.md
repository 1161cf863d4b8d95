# An append after fallocate erased another machine's

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. An append after `fallocate`, or beside an unsaved write in place, erased another machine's confirmed append.

**Cause.** The append joined a draft that had fixed offsets. With no lock, that draft replaced the newest version.

**Fix.** Appends share a draft only with a rewrite (`mayJoin`): any other is saved first. A write in place is laid over a version that has new appends, and fails with `EIO` if it would overwrite them.
A program that alternates appends and writes in place now waits for a save at each change, as it already did under a lock.

**Test.** The scenario `append-after-fallocate-erases-anothers-append`.
