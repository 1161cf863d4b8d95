# A sync emptied saved files after a power cut

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. A file was written and synced, and the machine lost power. The next sync sent the empty file that ext4 had left, as an edit.

**Cause.** The record was forced to disk with an agreement on bytes that were not.

**Fix.** Each local file and directory on which a new agreement rests is forced to disk before the record is: one by one, or by one flush of the disk where that is cheaper.

**Test.** `TestWhatIsSentIsOnTheDiskFirst`, `TestWholeRunsLoseNothingAndPublishNothing`, and `sync-empties-a-saved-file-for-everybody-after-a-power-cut`.

**Cost.** See [the measurements](../what-a-sync-may-believe.md#what-it-costs).
