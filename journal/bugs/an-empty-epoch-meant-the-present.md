# An empty epoch meant the present

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `--at "$UNSET"` fetched the present tree, and made a writable mount.

**Cause.** An empty value stood for a flag that was not given.

**Fix.** `--at`, `--from` and `--to` refuse it.

**Test.** `empty-at-means-the-present`.
