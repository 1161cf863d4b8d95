# `--save-again` left a name empty that both histories had filled

Date: 2027-01-09. Status: open under a full quota.

**Found by** the recorder's profile `recovery`, with quotas and directories that change places. An independent test of recovery met it too.

**Cause.** Its look ahead knows only of lost contents. A quota, a colleague's save or an earlier change that was left can refuse the second half of a sequence too.

**Fix.** When a change is left whose target the recovery has cleared, that gets a copy of what the chosen head had there. Undoing the first half would not do, since other changes may rest on it. The copy parts hard links.

**Still open.** A quota that `.cut-off` copies have filled refuses that copy too: `TestSavingAgainLeavesNoNameEmptyUnderAFullQuota`, and seed 11501 of the recorder. The change is named and stays in the list, so a second run with more room ends it.
Not tried yet: holding each step that clears a name back, and saving it in one update with the step that fills it.

**Test.** `TestSavingAgainPutsBackWhatMadeWayInVain`, `save-again-removes-a-file-whose-successor-a-quota-refuses`, and the recorder's rule `no-less`.
