# `--save-again` called its own write somebody else's

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery, as a lead. A quota made the first run leave a removal, but a later write to that name was saved. With room, the second run left the removal for "somebody else's newer work".

**Cause.** A run learnt of its own versions only as it passed their changes in the list.

**Fix.** It reads them ahead, and gives the true reason. The removal is still left, since it would take the later write. `--forget` ends that.

**Test.** `TestSavingAgainCallsNoWriteOfItsOwnAnothers`.
