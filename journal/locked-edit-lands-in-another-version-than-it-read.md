# A locked edit landed in another version than it had read

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. A program read Bob's version under a lock, and its write was saved into an unfinished rewrite of Alice's.

**Cause.** [The second inode](unsaved-rewrite-hides-anothers-append.md) showed his version, and its first write saved her draft over that.

**Fix.** An open for writing first saves such a draft, as its `close` did when they shared an inode.

**Test.** `locked-edit-lands-in-another-version-than-it-read`.
