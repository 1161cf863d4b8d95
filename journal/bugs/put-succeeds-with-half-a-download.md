# put succeeds with half a download

Date: 2027-01-09. Status: fixed.

**Found by** an independent reading of the manual. `put` saved a file that was still growing as far as it had got, and said so. It exited with 0, so `put && rm` lost the rest.

**Cause.** [A live log](../reviews/trying-to-break-transfers-and-counts.md#a-live-log) and a download look the same: each is longer at every reading, and its start stays.

**Fix.** Only the user knows which it is. So `put` leaves the file out and exits with 1, unless it is given `--growing`.

| option | |
| --- | --- |
| Exit with 1 only if the file is open for writing | So is every log. |
| Save the start, and exit with 1, as GNU tar does | An archive is new, but `put` would replace a whole earlier version with half of the next. |
| Leave it as it was, for the sake of nightly copies of trees with busy logs | That kept the bug open for a release. Those jobs now fail loudly, and the error names the flag. |

Even so, 0 does not mean "whole": a download that stalls for the length of one reading is saved with no word. [That was narrowed later](put-succeeded-with-a-stalled-download.md). What is saved is always what the file held at one moment, as promised.

**Test.** `TestPutDoesNotSucceedWithHalfADownload`.
