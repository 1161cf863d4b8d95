# A delete that a gateway repeats can remove a live block

Date: 2027-01-09. Status: open.

**Found by** a review of the limits that the manual states. The sweep deletes a dead block and hears of success. The block is stored again, and a first try of that delete then arrives.

**Cause.** An object is named by its hash alone, so a name is used again. The sweep keeps a copy only after a delete that it saw fail.

**Why it stays.** No code was tried. Keeping every copy for a day would narrow it, at the price of a day's garbage. Closing it takes names that are never reused, or conditional deletes.

**Test.** `TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock`.
