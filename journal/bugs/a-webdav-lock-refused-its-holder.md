# A WebDAV lock refused its holder, and outlived its file

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. The holder got 412 for a second upload or for a `MOVE`, and 500 for a renewal during an upload. After a `DELETE` nobody could make the file again.

**The cause.** Package webdav marks a lock as busy for a whole request, wants one on both ends of a `MOVE`, and is not told of removals.

**The fix.** The gateway has [its own table](../judging-a-request-at-its-save.md).

**The test.** `TestALockEndsWithItsFileAndStaysAtADestination`, `TestAnUploadMeetsTheLocksOfItsEnd`.

**The cost.** None.
