# A removal in parts went by its path

Date: 2027-01-10. Status: fixed.

**Found by** an independent reading of the limits. `rm -r` of a tree with thousands of hard links takes several updates. It went on in a tree that had got the name meanwhile, and failed if a colleague removed one entry.

**Cause.** The later parts had no condition.

**Fix.** Each part rests on the identity of the directories that it empties, and an entry that has gone is passed over.

**Test.** `TestARemovalInPartsStaysInItsDirectory`.

**Cost.** One more read for each directory that is removed in parts.
