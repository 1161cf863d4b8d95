# An expired vouch hung every start

Date: 2027-01-09. Status: fixed.

Found by an independent test of long-running clusters. After an administrator had worked alone for a retention period, a node hung for 30 s or more at each start, and a restart of all left the cluster down.

**Cause.** The frontend read the header of a colleague's last vouch under its mutex. That was in a freed block, which another node denies only after taking its own such mutex.

**Fix.** It reads only warm headers there. History becomes cold only once it is vouched for or has expired, so a vouch for a cold epoch is of no use.

**Tests.** `nodes-hang-at-every-start-after-an-administrator-has-worked-alone`, `cluster-stays-down-after-a-restart-once-an-administrator-has-worked-alone`.
