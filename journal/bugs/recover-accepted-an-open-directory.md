# Recover accepted an open directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. The resumer had never seen a private directory's rule. A user who had recovered all the same, and saved a key there for all to read.

**Cause.** Objections came only from the rules that the chosen history has.

**Fix.** `recover` refuses while such a directory exists and has writers, until an administrator gives it any rule. If the directory is gone, the list of differences is the only warning.

**Test.** `recover-accepts-a-history-without-a-rule-that-it-knows`.
