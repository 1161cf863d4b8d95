# Racing WebDAV requests fitted no order

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. Two `COPY`s exchanged their files. Losers of a conditional `DELETE` or `MOVE` got 404. `MOVE`s that might overwrite got 412. An ETag in an `If` header was held against the source, whichever file it named.

**The cause.** A request looked at the tree several times, and its update did not rest on the source of a copy.

**The fix.** It looks once, saves behind checks of that, and [is judged again](../judging-a-request-at-its-save.md) if it loses.

**The test.** `TestRacingRequestsEndAsInSomeOrder`, `TestAnIfHeaderJudgesTheFileThatItNames`.

**The cost.** A `COPY` of a directory that never rests gets 409.
