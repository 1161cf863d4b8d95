# A transfer overwrote a newer file

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `--update` replaced a file that was saved while it ran. `put` also deleted such a file, or gave it the mode of another.

**Cause.** Each step was chosen on one view, and taken with no condition.

**Fix.** In `put`, such a step carries the version that it was chosen for, and is chosen again if that is gone. A plain overwrite is right whatever it finds, and has no condition.
`get` looks again just before its rename. A local disk has no conditional rename, so two system calls stay between the look and the step.

**Test.** `put-update-overwrites-a-newer-save`, `get-update-overwrites-a-newer-edit`, `put-gives-a-colleagues-save-an-old-time-and-mode`, `TestAPutLeavesAloneWhatAColleagueSavesMeanwhile`.
