# Resume made a rule too long

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A protected directory's readers had changed between two groups with 1,025 common members, and nobody could resume.

**Cause.** `resume` names the users who are in both sets, and such a rule can name 1,024.

**Fix.** Those beyond the limit are shut out, and the list of differences shows who is left. Putting them in a new group was tried first, and `resume` still failed: recovery refuses a right that it does not know of.

**Test.** `nobody-can-resume-after-a-protected-directory-changed-groups`.
