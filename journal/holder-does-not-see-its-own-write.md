# A holder did not see its own write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. A lock's holder wrote through an old descriptor, opened the file by name, and read the old byte.

**Cause.** Its descriptor could read, so [the look](unsaved-rewrite-hides-anothers-append.md) kept that at its version, and gave a second inode without the draft.

**Fix.** An edit that is a holder's, or later than the other machine's, is laid over that version at the look, as its save would do. Its node's readers move then.

**Test.** `holder-does-not-see-its-own-write`.
