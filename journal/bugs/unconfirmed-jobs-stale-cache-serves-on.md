# An unconfirmed job's `cache serve --stale` served on

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. It gave hits for ten minutes, where a countersigned job must stall after ten seconds.

**Cause.** Hits from its listing never passed the device's gate.

**Fix.** The listing and the promises to Bazel answer by themselves only while `Client.InDoubt` is false. Otherwise a real read comes first.

**Test.** `unconfirmed-jobs-stale-cache-serves-on`.
