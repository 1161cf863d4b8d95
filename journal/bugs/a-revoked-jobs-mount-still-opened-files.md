# A revoked job's mount still opened files

Date: 2027-01-09. Status: fixed.

**Found by** following a lead from an independent test of the clients. For two seconds after `token revoke` had returned, `echo >>file` on the job's mount exited with 0, and saved nothing.

**Cause.** The mount answered `open` under its lease, even after a node had refused the job. Only `close` failed, which a shell ignores.

**Fix.** A device ends its leases when a node refuses it, as it does when one recalls them. And `token revoke` outlasts the leases, as `revoke` does. That costs it up to 3 s while anybody holds a lease.

**Test.** `jobs-append-succeeds-after-its-token-is-revoked`, which failed without the fix.
