# `F_GETLK` reported a kept lock after a rename

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. A byte that nobody had locked was shown as under a write lock on the whole file.

**Cause.** The request to end the kept lock went by the file's old path, and its failure counted as "still held".

**Fix.** The failure is returned, and `F_GETLK` follows the rename as a lock does.

**Test.** The scenario `getlk-reports-a-kept-lock-after-a-rename`.

**Cost.** None.
