# `--save-again` left a name empty that both histories had filled

Date: 2027-01-09. Status: fixed.

**Found by** the recorder's profile `recovery`, with quotas and directories that change places. An independent test of recovery met it too.

**Cause.** Its look ahead knows only of lost contents. A quota, a colleague's save or an earlier change that was left can refuse the second half of a sequence too.

**Fix.** When a change is left whose target the recovery has cleared, that gets a copy of what the chosen head had there. Undoing the first half would not do, since other changes may rest on it. The copy parts hard links, and a quota can refuse it too; the change is named as left in any case.

**Test.** `TestSavingAgainPutsBackWhatMadeWayInVain`, `save-again-removes-a-file-whose-successor-a-quota-refuses`, and the recorder's rule `no-less`.
