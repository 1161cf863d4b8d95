# A job's `log` failed once its directory had got its readers again

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes to tokens. It said that the directory had no keys of its own.

**Cause.** [Confining tokens](token-opened-the-whole-tree.md) added that error, and `log` met it under the earlier policy.

**Fix.** `log` passes over that era, as it does one in which a device was no reader.

**Test.** `jobs-log-fails-once-its-directory-got-its-readers-again`.
