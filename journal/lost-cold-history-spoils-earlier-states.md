# Lost cold history spoils earlier states

Date: 2027-01-09. Status: open.

**Found by** the review of [cold history](history-in-three-copies.md).

**How it shows.** If all three copies of one block of the undo log are lost, its directories cannot be read in any earlier state, snapshots included. Collection stops, and every `purge` used to fail.

**Cause.** An old state is a later one with all changes since undone. Nothing else stores it.

**Fixed: `purge`.** Its search goes on past lost history. It cannot then know that no other file had a version first, so it erases only with `--erase-shared`. It cannot know that it found all, so it exits with 1.

**Open: the earlier states.** No fix was attempted. Each snapshot could have its tree stored whole, or the undo log could be made again from the epochs, which needs an earlier state to replay from.
Both need a new format. Collection should stay stopped: the lost block lists files that may come back with it.

**Tests.** `TestAPurgeErasesWhatItFindsBesideLostHistory`. `TestALostBlockOfColdHistoryLeavesSnapshotsReadable` is expected to fail.
