# A browser was refused the links of the gateway's own listing

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. Each click gave 403.

**The cause.** The policy `sandbox` gave the page an origin of its own, so a click counted as another site's.

**The fix.** The listing, which has no script, keeps its origin. Stored files do not.

**The test.** `TestAListingKeepsItsOriginAndAFileDoesNot`, and `outside/a-listings-links-work-in-a-browser`.

**The cost.** None.
