# Correcting a prefix lost its blocks

Date: 2027-01-09. Status: fixed, but open for an endpoint.

Found by an independent test of S3. The first node to get S3 had a mistyped prefix, and no other to compare it with. Once that was corrected, the files saved meanwhile read as tampering.

**Cause.** A node forgot where it had uploaded to.

**Fix.** It records each bucket and prefix in `data/blocks/places`, and looks in the former ones for a block that is nowhere else. A count puts that back. Refusing to start would also have refused a bucket that was moved on purpose.
It contacts no former endpoint, since the manual promises that, and its keys may be for another store. Neither a sweep nor a purge reaches a former place, so the log asks the operator to delete that.

**Test.** `first-node-to-get-s3-with-a-mistyped-prefix-loses-saves`. `TestCorrectingTheOnlyEndpointLosesNoBlock` is expected to fail.
