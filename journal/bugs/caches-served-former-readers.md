# The caches served devices that might no longer read

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. `cache serve --stale` gave hits for ten minutes after a revocation. A Go build used its local entries after an alarm, and exited with 0.

**Cause.** Three kinds of answer needed no lookup, and so met no check: old listings, outputs that were promised to Bazel, and Go's local folder.

**Fix.** One guard precedes all three. It wants no alarm, and a read of the cache's directory from the last second. `token revoke` now waits that out, as other revocations do.

**Test.** `TestAnOldListingGivesNothingToAFormerReader`, `TestGoUsesNoLocalEntryOnceItsDeviceIsRevoked`, `go-build-succeeds-on-a-forks-entries-after-the-alarm`. `TestAListingGivesHitsButNoMisses` used to stop the node to show that a hit needs no lookup, and now removes the entry instead.

**Cost.** A go command with only local hits now opens the home and makes a read: a warm `go build container/list` took 44 to 47 ms, and before 31 to 41. It waits for `--timeout` if the servers are silent. A thousand hits with `--stale` took 275 to 323 ms, and before 265 to 369. Those are three alternating runs on loopback, on a shared machine. `--stale` gives no hits while the servers are silent, and `token revoke` takes at least 2.2 s.
