# Racing WebDAV requests fitted no order

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. Two `COPY`s exchanged their files. Losers of a conditional `DELETE` or `MOVE` got 404. `MOVE`s that might overwrite got 412. An ETag in an `If` header was held against the source, whichever file it named.

**The cause.** A request looked at the tree several times, and its update did not rest on the source of a copy.

**The fix.** It looks once, saves behind checks of that, and [is judged again](../judging-a-request-at-its-save.md) if it loses.

An independent test of that fix found 3% of racing `COPY`s still getting 412: a name that was free, then taken, then free again looked like a true refusal. A failed check of the plan's own now always counts as a race (`a-copy-with-no-condition-gets-no-412`).

**The test.** `TestRacingRequestsEndAsInSomeOrder`, `TestAnIfHeaderJudgesTheFileThatItNames`.

**The cost.** A `COPY` of a directory that never rests gets 409: after 4 to 5 s with 3,000 files, where it used to succeed in 0.3 s. Resting it on the destination instead was considered, but two such copies can still exchange their directories. `forkguard cp -r` copies one moment of a busy directory.
