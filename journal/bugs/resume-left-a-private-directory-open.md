# `resume` left a private directory open

2027-01-05

**How it showed.** A restore cut off the rule of a private directory, and a user put a file there before the administrator resumed. `resume` exited 0.
A colleague then saved a secret in that directory, and everybody could read it. A protected directory lost its protection in the same way.
Who first found this bug was not recorded; a reviewer of the client reproduced it at commit 17496af.

**The cause.** Only an empty directory can get readers or protection. `resume` set just the writers again, and refused only if a revoked administrator had been at work.

**The fix.** `resume` refuses, and names the directory, whenever such a rule cannot be set again. That includes a directory that is gone, since a user could remove it
and make an open one afterwards. A refusal alone would let any user block recovery for ever, so `--accept-lost-rules` goes on. It leaves a directory that holds files with no writers.

**The tests.** `TestResumeLeavesNoPrivateOrProtectedDirectoryOpen` in `client`, and the scenario `resume-leaves-a-private-directory-open`.

**The cost.** After a restore from before a private or protected directory was made, the administrator needs the flag.
`TestRecoveryExposesNothingThatARuleHid` resumes in that position. It now expects the refusal first, and then gives the flag and checks all that it did before.
