# A node started without its S3

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the nodes. With `[s3]` gone from its settings, a sole node passed `/readyz`, and saved files read as tampering.

**Cause.** The record of the buckets that a node has used was read only if it had one.

**Fix.** Such a node refuses to start, and says what to do.

**Test.** `node-that-loses-its-s3-settings-is-ready-and-files-read-as-tampering`, which was seen to fail without the fix.
