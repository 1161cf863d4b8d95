# Two old disks outvoted a silent voter

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. Of a save's three holders, two came back on old disks and one came late. The cluster went on without the save.

**Cause.** A survey that did without a voter allowed for one disk that is old without showing it.

**First attempt.** A node counts up a generation, in `data/` and then beside its key, and data with a lower number counted as a bad disk. That missed a folder which went back with its key, or by under three seconds.
We called the rest unfixable, and a review showed that it only costs availability. The generation now serves only to tell that blocks may be missing.

**Fix.** Every voter counts as a bad disk from its start until it has passed a fence, or ended a survey and reached its floor. A survey does without a voter only if the silent and the bad are no quorum.

**Cost.** With one of five voters down, a restart of two others at once, or of all, stops the cluster. It goes on when that voter answers, even from an empty disk, or after `node rebuild`.
The survivors' disks are the same, byte for byte, whether the silent one has a later save or not, so no rule can spare that. One down and one restart at a time go on as before, and so does an orderly restart among three.

**After a restore or rebuild.** At first, four logs with only their seed could start without the fifth. Folders that went back to just after the restore then lost the fifth's saves.
Now that takes proof: the missing voter must be calling from a cluster that this one has replaced. It has then answered, with a disk that has none of this log, and no better one is to be had.
So a restore waits for a voter that is down or still restoring, or whose cluster the others have forgotten with their `membership`. `node rebuild` goes on without it, as the manual has always said.

**Tests.** `two-old-disks-lose-a-save-whose-third-holder-is-down`, `two-old-folders-lose-a-save-whose-third-holder-is-down`, `TestFourOfFiveWaitForTheFifthAfterARestart`.
The ways on: `TestFourOfFiveGoOnOnceTheFifthAnswersFromAnEmptyDisk`, `four-of-five-voters-go-on-after-a-power-cut`.
After a restore: `TestFoldersThatGoBackToTheirSeedsOutvoteNoSilentVoter`, `TestSeededVotersDoWithoutOneThatWasLeftBehind`, and `folders-from-just-after-a-restore-outvote-a-silent-voter`, which was seen to fail without the fix.
