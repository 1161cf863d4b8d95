# A dry run promised a refused deletion

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `put -n --delete` listed a directory that has a rule.

**Cause.** It asked only whether the user may write there.

**Fix.** It asks `Client.MayRemove`.

**Test.** `dry-run-lists-a-deletion-that-a-rule-refuses`.
