# A restored copy swept an idle cluster's bucket

Date: 2027-01-09. Status: fixed, but open for an original that is stopped.

Found by an independent test of S3. A backup was restored as a drill, with the original's prefix, and freed blocks that the original needed.

**Cause.** The copy took the original's record for an old one of its own, and removed it. An idle cluster never wrote its record again.

**Fix.** A record names its cluster's id, and every ready node writes it every ten seconds. Another cluster's record stops sweeps and purges until it is a minute old by the store's clock.
So after a real restore or rebuild those wait for a minute. An original that is stopped looks just like one that is lost, whose bucket the copy must take over.

**Test.** `restored-copy-sweeps-the-bucket-of-an-idle-cluster`. `TestARestoredCopySparesTheBucketOfAStoppedOriginal` is expected to fail.
