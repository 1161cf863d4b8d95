# F_GETLK called a held lock free

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of locks. Two machines had opened one new file, and the other held its lock.

**Cause.** A file that is not saved yet has no ID, and was taken to have no lock elsewhere.

**Fix.** The question is put for any file that has taken its name, which a lock would join.

**Test.** `getlk-calls-a-held-lock-free-on-a-file-that-two-created`, which was seen to fail at 939509c.
