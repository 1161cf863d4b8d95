# Appends were torn while a mount held 256 locks

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the limits found it. Another machine's lines lay inside large synchronous writes.

**Cause.** The lock on a file's end was one of the 256, and any refusal of it was passed over. So was a failed look at another's.

**Fix.** Locks beyond a file's bytes go to a second incarnation of the device when the first is full. Any other failure fails the save. Reserving some of the 256 would have broken that limit's promise, and raising it would have changed the protocol.

**Test.** `TestLocksBeyondAFilesBytesHaveRoomOfTheirOwn` and `TestAMountWithAllItsLocksTakenStillLocksAFilesEnd`.

**Cost.** A job has only one incarnation, so there the save fails with `ENOLCK`.
