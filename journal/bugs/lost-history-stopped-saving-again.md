# Lost history stopped saving again

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. With one block of cold history lost, `--save-again` refused even a new file.

**Cause.** It reads the states at the split, and allowed only for their having expired.

**Fix.** A lost state counts as an expired one does: it proves nothing, so every version that is met is kept.

**Test.** `save-again-saves-nothing-once-old-history-is-lost`.
