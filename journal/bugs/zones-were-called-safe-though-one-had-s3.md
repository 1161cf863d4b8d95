# Zones were called safe though only one had S3

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3. Without that zone, no file could be read.

**Cause.** A block counted as whole if any one node found it in the store.

**Fix.** It counts as being in one zone, unless nodes of two zones have `[s3]`.

**Test.** `TestABlockThatOnlyOneZoneCanReadFromS3IsInOneZone`.
