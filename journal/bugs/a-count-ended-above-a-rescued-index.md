# A count ended above a rescued index block

Date: 2027-01-09. Status: fixed.

**Found by** a test of the fixes for S3. After an endpoint was corrected, the first `cluster lost` said "1 short of copies, 0 lost" and exited with 0, while a large file's blocks were only in the former store.

**Cause.** A count rescues lost blocks after its walk. The blocks below a rescued index block were neither counted nor rescued.

**Fix.** The count walks again if an index block has turned up, six times at most. One that turns up even in the last walk still counts as short of copies.

**Cost.** Such a count takes a walk more for each level of rescued index blocks.

**Test.** `cluster-lost-copies-a-former-store-before-it-says-none-is-lost`.
