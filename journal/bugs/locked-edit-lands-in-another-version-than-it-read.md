# A locked edit landed in another version than it had read

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. A program read Bob's version under a lock, and its write was saved into an unfinished rewrite of Alice's.

**Cause.** [The second inode](unsaved-rewrite-hides-anothers-append.md) showed his version, and its first write saved her draft over that.

**Fix.** It was patched, and then the second inode was undone.

**Test.** `locked-edit-lands-in-another-version-than-it-read`.
