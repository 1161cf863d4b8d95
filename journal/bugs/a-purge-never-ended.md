# A purge never ended beside a busy file, and gave up on a long history

**How it showed.** An independent test of purges ran `purge --keep-present` beside a program that edited the file in place. It never returned, and grew a node by 930 MB in 25 s. For a file with 100,000 versions, `purge` said "no answer from the servers".

**Cause.** A purge saves a kept file again without its replaced segments, and repeated that at each conflict. And the log that its plan reads reported no progress, so `--timeout` bounded all of it.

**Fix.** It tries twice, and then warns that the file may keep such segments. The plan's log reports each verified step, and so does the one that follows a directory's zones.

**Tests.** `TestAPurgeGivesUpSavingABusyFileAgain`, `TestThePlanOfAPurgeShowsProgressAtEachVersion`, and the scenarios `purge-never-ends-beside-a-file-that-is-being-edited` and `purge-of-a-long-history-says-no-answer`.

**Cost.** A busy file must be put anew by hand. It was never saved again before either.
