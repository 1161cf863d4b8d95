# A descriptor of a purged version could not truncate its file

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. The save failed.

**Cause.** It read the old version before it learnt of the newer one, and only appends then looked again.

**Fix.** So does a change of size alone.

**Test.** `TestAFileIsTruncatedAfterItsOpenVersionIsPurged`.

**Cost.** None.
