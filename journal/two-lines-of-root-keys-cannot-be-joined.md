# Two lines of root keys cannot be joined

Date: 2027-01-09. Status: open.

**Found by** an independent test of recovery. Each side of a fork had added a root key, and the side that was given up could never recover.

**Cause.** A device follows one line of root keys, and nothing that they can sign joins two.

**State.** Not tried yet. Accepting a line that parts from a shared set could let a replaced key back in, so a fix must tell a key that was added from one that was replaced.

**Test.** `one-side-never-recovers-if-both-changed-root-keys`, which is expected to fail.
