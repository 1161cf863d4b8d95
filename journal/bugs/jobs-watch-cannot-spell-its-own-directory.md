# A job's `watch` printed `/?/?/name`, or ended at a rename

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. The first showed in a directory with its own readers, and the second when a file was moved in from outside the token.

**Cause.** Every name on a path was read and decrypted, as a device does it. A job lacks the keys above its directories, and may not read beside them.

**Fix.** Names on the way come from the token. Names outside it are `?`, even if shared keys could decrypt them.

**Test.** `jobs-watch-prints-a-name-outside-its-token`, `jobs-watch-cannot-spell-its-own-directory`, `jobs-watch-ends-when-a-file-is-moved-in`.
