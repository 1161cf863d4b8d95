# The caches served devices that might no longer read

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. `cache serve --stale` gave hits for ten minutes after a revocation. A Go build used its local entries after an alarm, and exited with 0.

**Cause.** Three kinds of answer needed no lookup, and so met no check: old listings, outputs that were promised to Bazel, and Go's local folder.

**Fix.** One guard precedes all three. It wants no alarm, and a read of the cache's directory from the last second. `token revoke` now waits that out, as other revocations do.

**Test.** `TestAnOldListingGivesNothingToAFormerReader`, `TestGoUsesNoLocalEntryOnceItsDeviceIsRevoked`, `go-build-succeeds-on-a-forks-entries-after-the-alarm`. `TestAListingGivesHitsButNoMisses` used to stop the node to show that a hit needs no lookup, and now removes the entry instead.

**Cost.** COSTCACHE
