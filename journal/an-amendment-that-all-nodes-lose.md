# An amendment that all nodes lose

Date: 2027-01-09. Status: open.

Found by a review of the known issues. If one amendment rots on every node's disk, no new node can join.

**Why the nodes cannot mend it.** A policy is its amendments applied in turn, each signed under the one before, and the header has only its hash. A node could take the present policy on trust, but a new device could not check it, and so could not be served.
It takes another copy. Every backup made since has one, and a node asks any `ledger.unused*` for what it lacks. Devices are not asked; that was not built.

**Test.** `TestANodeJoinsThoughAllHaveLostAnAmendment` is expected to fail. `TestALedgerThatWasSetAsideGivesAnAmendmentThatAllHaveLost` passes.
