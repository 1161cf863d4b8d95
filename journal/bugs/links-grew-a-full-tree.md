# Links in protected directories grew a full tree

Date: 2027-01-05. Status: current.

**How it showed.** By reading. No node was filled in this way.
A reviewer of the defences against hostile users suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** Each update in a protected directory leaves a link in the tree for ever. The limit on the tree counted only updates that make an entry or set extended attributes,
so a writer could go on with `chmod` when the tree was full.

**The fix.** A link counts as growth, unless its update removes something. Removals must work in a full tree, and each needs an entry that was counted.

**The test.** `TestALinkIsGrowthUnlessItsUpdateRemovesSomething` in `front`.

**The cost.** While the tree is full, attributes in a protected directory cannot be changed.
