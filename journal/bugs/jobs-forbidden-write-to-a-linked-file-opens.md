# A job's forbidden write to a linked file failed only at `close`

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. `echo >>file` exited with 0 and saved nothing, if the file had a second name where the job may not write.

**Cause.** A device finds that out at `open` by a rehearsal. Nodes refuse those to jobs, since one can show any path, so a job did not ask.

**Fix.** A job sends the same change as a real update, followed by a condition that cannot hold. It is always refused, and the status says why. With shared keys it asks even if no rule forbids anything, since the other name can be outside the token. It costs a save at such an `open`.

**Test.** `jobs-forbidden-write-to-a-linked-file-opens`, `TestAJobLearnsThatItMayNotWriteALinkedFileAndChangesNothing`.
