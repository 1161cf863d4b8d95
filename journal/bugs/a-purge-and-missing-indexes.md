# A purge and missing indexes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of purging under faults.

**How it showed.** While a pack was away, a purge erased a block of a present file. And with one node down, every purge hung once any large file had been purged or freed.

**Cause.** The search took a missing index for one that held nothing. It also asked for indexes that were gone on purpose, and a block is missing only once every node says so.

**Fix.** A present file's missing index stops the purge, which names the file. An older file's counts as having had each later version first, so the administrator decides.
Purged indexes, and those of old scratch files, are never asked for. Nor does a read ask for a purged block inside a longer file.

**Cost.** A present file that is lost for good must be removed before anything can be purged.

**Tests.** `purge-erases-part-of-a-present-file-whose-index-is-away`, `purge-hangs-while-one-node-is-down`, `TestAPurgeDoubtsAnOlderFileWhoseIndexIsMissing`, `TestAPurgedBlockInsideAFileIsToldWhileANodeIsDown`.
