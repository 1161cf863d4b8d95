# A job's mount with `--stale` or `--at` was refused its own directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Every call there gave EACCES.

**Cause.** A view answers a lookup from the listings of all directories above, which no job may list.

**Fix.** Its listing of such a directory is the way to the token's directories. A view, and the listing of `cache serve --stale`, now also give way to a real read once a job's countersignatures are overdue: see `Client.InDoubt`.

**Test.** `jobs-stale-mount-is-refused-its-own-directory`.
