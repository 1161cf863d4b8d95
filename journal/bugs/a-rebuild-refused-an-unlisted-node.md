# A rebuild refused a node that its own ledger did not list

Date: 2027-01-09. Status: fixed.

Found by a review of the known issues. If the only history left was that of a new node, and from before it was added, the command told the operator to leave that node out.

**Cause.** A plan took its members from the kept ledger's policy alone.

**Fix.** Such a node is a voter of the new log, and loses its vote once another has caught up. Any other unlisted node is still refused, since the kept ledger is at least as far as its own, or was chosen over it.

**Test.** `a-rebuild-keeps-the-ledger-of-a-node-that-it-does-not-list`.
