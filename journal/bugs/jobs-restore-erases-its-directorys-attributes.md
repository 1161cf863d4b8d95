# A job's `restore` erased its directory's extended attributes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes to tokens. It exited with 0.

**Cause.** They are under keys that the job lacks, so it saw none, and restored none. Only setting some was refused, since clearing needs no key.

**Fix.** No change of such a job's replaces them.

**Test.** `jobs-restore-erases-its-directorys-attributes`.
