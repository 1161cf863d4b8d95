# Two rewrites ended up joined

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. One machine's rewrite was followed by all of another's, of which only the last line was an append.

**Cause.** Saves were counted, so one append made all growth look like appends.

**Fix.** `forkguard.saves` counts appended bytes, and a file was only appended to if it has grown by just that many. Only differences of the count are used, so old values stay good. The later `close` now fails with `EIO`.

**Test.** The scenario `two-rewrites-end-up-joined`.
