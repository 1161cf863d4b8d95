# A mount cut off a cache's requests

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. An upload to `cache serve` got a broken pipe when its home was mounted.

**Cause.** [A claim](a-watch-keeps-its-home-from-being-mounted.md) closed the server at once.

**Fix.** A request holds the claim off, [as a guest does](a-mounts-claim-silenced-a-cache.md). Draining was not built: no new request would be answered until the slowest had ended.

**What it broke.** An independent test of this fix found that a cache whose requests always overlap never gives way. The mount then gives up with an error, as it always did in the last release.
That was [fixed later](a-busy-cache-could-not-be-moved.md), with what was left here.

**Left.** A request that arrives in the instant of the move meets a closed connection, and so do those under way when the mount ends.

**Test.** `a-mount-cuts-off-the-caches-requests`, which was seen to fail without the fix.
