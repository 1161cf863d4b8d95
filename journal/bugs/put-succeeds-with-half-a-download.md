# put succeeds with half a download

Date: 2027-01-09. Status: open.

**Found by** an independent reading of the manual. `put` saves a file that is still growing as far as it has got, and says so. It exits with 0, so `put && rm` loses the rest.

**Cause.** [A live log](../reviews/trying-to-break-transfers-and-counts.md#a-live-log) and a download look the same: each is longer at every reading, and its start stays.

**Why it stays.** Nothing was built.

| option | |
| --- | --- |
| Exit with 1 for both | The last release's manual gives 0 for a growing file, and `TestALogIsSavedAsItOnceWasAndADatabaseThatGrowsIsNotTorn` demands it. Every nightly `put -r` of a tree with a busy log would fail. |
| The same, if the file is open for writing | So is every log. |

Even with the first, 0 would not mean "whole": a download that stalls for the length of one reading is saved with no word. What is saved is always what the file held at one moment, as promised.

**Test.** `TestPutDoesNotSucceedWithHalfADownload` is expected to fail. It cannot pass together with the test above.
