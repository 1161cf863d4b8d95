# `--save-again` left a name empty that both histories had filled

Date: 2027-01-09. Status: fixed. The forecast below has been replaced by [one update](../a-rename-and-its-refill-as-one-update.md).

**Found by** the recorder's profile `recovery`, with quotas and directories that change places. An independent test of recovery met it too.

**Cause.** Its look ahead knows only of lost contents. A quota, a colleague's save or an earlier change that was left can refuse the second half of a sequence too.

**Fix.** When a change is left whose target the recovery has cleared, that gets a copy of what the chosen head had there. Undoing the first half would not do, since other changes may rest on it. The copy parts hard links.

**Under a full quota** that copy was refused too, as with seed 11501 of the recorder. So from the removal of a name to the step that fills it, the room for the copy is reserved, and a change that might use it is left.
The successor may use it under a temporary name too (`save-again-refuses-to-replace-a-file-that-was-removed-to-make-room`, which the first version failed).
That costs a read for each change meanwhile. Under a tight quota it also leaves some sequences that would have fitted, such as a removal, a large write elsewhere, and a small successor.
The servers know nothing of the reserve, so a colleague who fills the quota in those moments can still take it. The change then stays in the list, and the old version in the history.

**A rename** frees no room for a copy. 14497424 reserved some all the same.
An independent test showed that it then refused a plain rotation of a log that filled 60% of its quota (`save-again-refuses-a-log-rotation-that-fits-its-quota`), so that part is undone.
Now a forecast adds up what each change would use and free, from the rename to the change that fills its name, and through a chain of renames. If a quota would refuse one of them, the rename is left.
So are later changes to its paths, which would otherwise go beside the old file, so that a run with room could not finish the sequence. Our first version still made a removal that came before such a rename, and the copy that was put back then blocked the rename for good.
With quotas, that costs a read for each such rename. A small successor now also waits if a large save before it does not fit.

**It stayed open** where no forecast showed the refusal: a rule, a colleague's save, or a `.cut-off` copy that takes the room (`TestSavingAgainPutsBackARenamedFileUnderAFullQuota`). The old file is safe under its new name.
We weighed moving it back, and did not build that. In a rotation it empties the next name instead, and a run with room would have to move the file away again, after others may have used it.

We also weighed holding each removal back until the step that fills its name. A kill between that update and the note of it would let the next run remove the new version.

**Test.** `TestSavingAgainLeavesNoRenamedFilesNameEmptyUnderAFullQuota`, `TestSavingAgainLeavesNoNameEmptyUnderAFullQuota`, whose cases all fail without the reserve, `TestSavingAgainPutsBackWhatMadeWayInVain`, `save-again-removes-a-file-whose-successor-a-quota-refuses`, and the recorder's rule `no-less`.
