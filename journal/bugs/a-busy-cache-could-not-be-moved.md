# A busy cache kept its home from being mounted

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of [an earlier fix](a-mount-cut-off-a-caches-requests.md). Requests were also cut off whenever a server's host ended.

**Cause.** A server moved only at a moment with no request, which a parallel build never has.

**Fix.** Before any move, the process's servers accept nothing for two seconds, and new requests wait in the port's backlog. If one is still under way, they serve again, and later try four and then eight seconds.

**Test.** `TestABusyServerMovesWithoutLosingARequest`, `a-busy-cache-keeps-its-home-from-being-mounted`.

**Cost.** Those pauses. Requests that always overlap and last over eight seconds still keep a mount out.
