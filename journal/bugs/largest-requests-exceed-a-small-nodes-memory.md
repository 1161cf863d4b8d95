# The largest requests exceed a small node's memory

Date: 2027-01-09. Status: open.

**Found by** a review of the documents. Three users who flooded a node of 256 MiB took it to 333 to 471 MiB, in three runs.

**Cause.** Each queue had room for one or two frames of 32 MiB, though no honest request has over 16. Each administrator has a queue of his own, so that nobody can hold up a revocation.

**State.** On a small node the queues now shrink to half that, and a larger frame ends its connection. The same flood then reached 223 to 233 MiB. That was not enough: six users reached 240 to 308, and six administrators 443 to 524.
The queues cannot shrink further without refusing valid updates, or letting one user hold up all others. Reading requests to disk is left to try.

**Test.** `TestASmallBudgetTakesNoFrameThatIsLargerThanItself`. `largest-requests-take-a-small-node-past-its-memory` is expected to fail.
