# `put` succeeded with a download that had stalled

Date: 2027-01-10. Status: fixed where Linux shows the writer.

**Found by** a review of the manual's limits. `put && rm` lost the rest of it.

**Cause.** A file counted as finished if it held still for one reading.

**Fix.** On Linux a lease shows whether a program has it open for writing. If so, and it has changed in the last 15 minutes, it is left out unless `--growing` is given. Without that bound, every idle log and database would fail a nightly copy.

**Test.** `TestPutDoesNotSucceedWithADownloadThatHasStalled`.

**Cost.** A live log or database now needs `--growing`, even if it holds still for the reading. A download still looks finished on other systems, on NFS, under another account unless `put` runs as root, or after 15 minutes.
