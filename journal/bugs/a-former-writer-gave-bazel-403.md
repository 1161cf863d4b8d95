# A cache that had lost the right to write gave Bazel 403

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors, from reading the code. Bazel takes a 403 for a broken cache.

**Cause.** The cache learned of its rights once a minute, and took a refusal in between for a denial of everything.

**Fix.** A refused save has it look again.

**Test.** `TestAWriterThatBecomesAReaderBreaksNoBuild`.
