# A block in chunks counted as altered

Date: 2027-01-09. Status: fixed.

Found by a review of the code against the systems that it uses. An answer from S3 with no length was read as empty.

**Cause.** The library gives the size -1 then, which was taken for 0.

**Fix.** Such an answer is read to its end. A sweep of a full bucket also checks its copy's hash before it deletes the object, and leaves one that fails until the bucket has room.

**Tests.** `TestABlockThatComesInChunksIsRead`.
