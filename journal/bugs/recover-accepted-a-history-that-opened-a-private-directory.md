# `recover` accepted a history that opened a private directory

2027-01-10

**How it showed.** An independent test of forks made a directory private that already had a rule, and restored an earlier backup. An administrator who had not heard of it resumed.
`recover` succeeded on a device that had, and an outsider read the next key that it saved there.

**The cause.** The check looked only at rules that were newer than the split, but a directory with files gets its readers in the rule that it has.
It also took any new rule there for an administrator's decision, and did not look at the rules inside.

**The fix.** `Branch.LeavesOpen` judges every rule that the device knows. A directory may be open only if the chosen history has had it guarded, or with no writers, since the split.
`resume --accept-lost-rules` takes the writers from the rules inside too, unless their own readers are no more than the lost ones.

**The test.** `TestRecoveryRefusesAHistoryThatOpensAPrivateDirectory` in `client`.

**The cost.** After such a `resume`, the rules inside need their writers again.
