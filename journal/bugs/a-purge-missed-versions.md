# A purge missed versions, or gave up

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of purging.

**How it showed.** `purge` exited with 0, and a snapshot still gave the secret: under an earlier name, or from before its directory had its own readers. It missed what was written through another hard link.
It failed where a directory had become protected, and whenever the horizon moved.

**Cause.** One pass over the snapshots both learnt the files and looked for them, by the path's present tags alone. A log does not show the links that are made from its path.

**Fix.** The search first learns every file from the path, by name in each old state. Only then does it look for them elsewhere, and it follows their links and their names at the horizon.
It alone may see what a protection hides, since it gives nobody those contents.

Starting again at a new horizon would never end where a walk outlasts a round. So a walk remembers each directory by its hash, and the next one reads only those that differ.

**Cost.** One more reading of the history, and one more walk at the horizon. Neither was timed.

**Tests.** The `purge-misses-*` and `purge-fails-*` scenarios, `TestAPurgeFindsWhatWasWrittenOnlyThroughAnotherLink`, `TestAPurgeFollowsAFileOnFromASnapshot`, `TestAPurgeReachesWhatAProtectionHides`.
