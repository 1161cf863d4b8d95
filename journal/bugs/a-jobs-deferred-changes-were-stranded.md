# A job's deferred changes were stranded when its token ended

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of jobs found it. After a kill, 100 closed files were neither saved nor in `unsaved/`, and every later command failed.

**Cause.** The replay gave up when the servers would not say how the last update had ended. A living mount asked them again for each file.

**Fix.** Once the servers refuse the device or job itself, all that is queued is kept at once.

**Test.** The scenario `a-jobs-deferred-changes-are-stranded-when-its-token-ends`.

**Cost.** None.
