# A holder did not see its own write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. A lock's holder wrote through an old descriptor, opened the file by name, and read the old byte.

**Cause.** Its descriptor could read, so [the look](unsaved-rewrite-hides-anothers-append.md) kept that at its version, and gave a second inode without the draft.

**Fix.** It was patched, and then the second inode was undone.

**Test.** `holder-does-not-see-its-own-write`.
