# A pause of the servers failed a Bazel build

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. `cache serve` answered 404 for an output that an action's hit had promised.

**Cause.** Silence was a miss for every key. Bazel takes a promised blob's 404 for eviction, and does not ask again.

**Fix.** A promised blob passes the breaker, waits for 45 s of Bazel's 60, and then gets 503, after which Bazel asks again.

**Test.** `bazel-fails-after-a-pause-of-the-servers`.
