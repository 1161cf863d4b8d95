# An amendment that all nodes lose

Date: 2027-01-09. Status: fixed.

Found by a review of the known issues. If one amendment rotted on every node's disk, no node could join, and a sole node never started again. Only a backup that had it helped.

**Why the nodes cannot mend it.** A policy is its amendments applied in turn, each signed under the one before, and the header has only its hash. It takes another copy.

**Fix.** Every device keeps all amendments, as evidence. If no source gives the next one, a node now looks in a copy of that file in its `data/`. The chain must end at the header's hash, as for any source.
The operator makes the copy, since a node that cannot load its policy cannot tell which callers are devices. A home that has recovered from a fork may offer the other branch first, which fails the check; use another's.

**Tests.** `a-device-gives-back-an-amendment-that-all-nodes-lost`, which was seen to fail without the fix, and `TestANodeTakesNoOtherAmendmentFromADevice`.
`TestANodeJoinsThoughAllHaveLostAnAmendment` now has a device's copy. With none anywhere, as it was first written, it asked for the inverse of a hash.
