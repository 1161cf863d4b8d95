# Resume knew nothing of scratch rules

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A directory became scratch again with no word, so later snapshots lost its files. A lost ordinary rule inside a scratch directory made every `resume` fail.

**Cause.** Rules were compared by their readers and protection alone, and any other was taken to be possible anywhere.

**Fix.** A directory that has ceased to be scratch, by a new rule or by losing its own, is treated as a private one is. If it is empty its rule is set again. Otherwise `resume` names it, and `--accept-lost-rules` leaves it with no writers. The list of differences shows scratch rules.

**Test.** `resume-makes-a-directory-scratch-again`, `nobody-can-resume-after-a-lost-rule-in-a-scratch-directory`.
