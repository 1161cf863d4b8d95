# A narrow lifecycle rule hid a growing bucket

Date: 2027-01-09. Status: fixed.

**Found by** a comparison of the code with outside documents.

**Cause.** Any enabled rule with a fitting prefix ended the warning about versioning, though it might filter by tag or size, or keep some old versions.

**Fix.** Such rules do not count.

**Test.** `TestOnlyARuleForAllOldVersionsEndsTheWarning`, against a stand-in store.
