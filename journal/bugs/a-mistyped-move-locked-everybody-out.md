# A mistyped move locked everybody out

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. After a sole node was given a wrong address, not even the administrator could reach it to correct that.

**Cause.** A device called only the policy's address. The command cannot check that, since the node moves afterwards.

**Fix.** A device whose node is moved keeps the address at which it had reached it, and its sessions fall back on that until the new one has answered. Calls for large blocks do not.

**Tests.** `mistyped-move-of-a-sole-node-locks-everybody-out`.
