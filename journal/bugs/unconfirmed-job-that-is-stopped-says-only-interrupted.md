# An unconfirmed job that was stopped said only "interrupted"

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. `cache serve`, `mount` and `watch` exited with 1.

**Cause.** After a signal, nearly any error was put down to it, also that of `Confirm`, which no signal cuts short.

**Fix.** Those two errors are reported as themselves.

**Test.** `unconfirmed-job-that-is-stopped-says-only-interrupted`.
