# One subdirectory refused a whole restore

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. If one changed file lay where the user may not write, or under a full quota of a subdirectory, nothing came back.

**Cause.** Its change shared an update with all others, and that refusal ended the restore.

**Fix.** The plan leaves out what the rules forbid and, after a refusal, all inside each subdirectory whose quota the result would exceed. The restore then fails with that reason, as before. It removes nothing in such a run, since a file may have been moved out of there.

**Test.** `TestRestoreGoesOnPastADirectoryThatItCannotWrite`, `restore-brings-back-nothing-beside-one-unwritable-file`.
