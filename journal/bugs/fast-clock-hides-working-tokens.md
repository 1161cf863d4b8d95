# A fast clock hid tokens that still worked

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the operator's tools. With a clock two hours fast, `token list` left out working tokens, and `rekey` exited with 0 but gave them no keys. A full list would have lost them.

**Cause.** The client judged expiry by its own clock, and the nodes by theirs.

**Fix.** A token is listed and kept unless both the device's clock and its node's say that it has expired.
It gets keys only by the device's own clock: going by the node's would let hostile servers have a leaked, expired token given the new keys.
If the clocks differ by over a minute about a token, `rekey` now fails and names the clock, and other changes warn. The keys stay owed, so the device's next command with a right clock gives them.

**Test.** `TestAFastClockHidesNoTokenAndLeavesItsKeysOwed`.
