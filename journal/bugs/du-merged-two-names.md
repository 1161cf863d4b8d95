# Du merged two names

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `du --json` gave two directories one key.

**Cause.** JSON replaces bytes that are not UTF-8.

**Fix.** Such a key ends in a slash and the name in base64. A symlink's target has `target_base64` too.

**Test.** `du-json-merges-two-directories`.
