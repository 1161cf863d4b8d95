# A large listing missed a file that was closed meanwhile

Date: 2027-01-10. Status: fixed. It was never released.

**How it showed.** An independent test of the new listing found it, under `--writeback`.

**Cause.** Our own change. The listing waited for the queue, and only then looked at the new files that were open. One that was closed in between was in neither.

**Fix.** It looks first, and then waits.

**Test.** The scenario `large-listing-misses-a-file-that-is-closed-meanwhile`.

**Cost.** None.
