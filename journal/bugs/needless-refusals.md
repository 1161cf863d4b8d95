# Needless refusals

Date: 2027-01-05. Status: current.

**How it showed.** `put -r` saved nothing in a directory whose parent the user may not write. `rm` of over 4,096 paths failed.
After a crash, an unrelated save of the next run could fail as not saved.
A reviewer of the commands, and the cluster's recorder, found these bugs at commit 17496af.

**The cause.** `put -r` set the top directory's own attributes in one update with the files. `ApplyInParts` split only what the
servers called too large. And whatever was signed behind a void update was given up, even if that update was an earlier run's.

**The fix.** The top directory's attributes go last and apart, and a refusal of them is only reported. `ApplyInParts` splits by
count too. An update that is void because of an earlier run's is made again, since its caller cannot have relied on that one.

**The test.** The scenarios `put-r-fails-in-ones-own-directory`, `rm-of-many-paths-fails` and
`save-fails-behind-an-earlier-runs-update`.

**The cost.** One more update for a `put -r` that changes its top directory.
