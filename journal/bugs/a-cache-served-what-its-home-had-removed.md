# A cache served what its own home had removed

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. It did so beside a `--writeback` mount. With `--stale`, reading the code showed the same for any command on the home.

**Cause.** The cache did not wait for the mount's queue, and an old listing forgot only the cache's own changes.

**Fix.** Each request waits for the queue, and the client tells the listing of all that it saves. `cache go` now saves under the home's fences too.

**Test.** `TestAnOldListingShowsItsOwnDevicesRemovals`, `cache-serves-what-its-own-writeback-mount-has-removed`.
