# Two leads on nodes that were no bugs

Date: 2027-01-09. Status: current.

**Rot in a sole node's `OPTIONS` file.** At c5aac43 the node never started again. It now makes a new ledger from the old one, with all of its history, since the fix for a backup's ledger serves here too.
`rot-in-a-sole-nodes-options-file-loses-nothing` holds that, and was seen to fail at c5aac43.

**A zone that is cut off triples its copies.** It does. Of nine nodes in three zones, six were paused for 90 s. The other three went from about 30 MB each to 91, and were back within 10 s of the pause's end.
They cannot tell this from the loss of two zones, after which theirs would be the only copies. So it stays, and the manual now says so.
