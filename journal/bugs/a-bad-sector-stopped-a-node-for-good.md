# A bad sector stopped a node for good

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. One table of the ledger gave `EIO`, and the node exited at every start.

**Cause.** Every system error was taken for passing trouble.

**Fix.** A read error at each of three tries, a second apart, counts as damage: the ledger is set aside and made anew. A node that is alone still exits, since nobody could replace that part.

**Tests.** `one-unreadable-ledger-table-stops-a-node-for-good`.
