# `get -r` named a purged file by its last name alone

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of snapshots.

**Cause.** The path was added to a list of errors that was kept by hand.

**Fix.** It is added to every refusal of one entry.

**Test.** `get-of-a-snapshot-does-not-say-which-file-it-left-out`.
