# Servers and two users can backdate a horizon for a device that has done no recent work

Date: 2027-01-09. Status: fixed for a device with a recent invitation. For any other, no fix is possible.

**Found by** a review of the limits that the manual states. Its audit then starts after their forgery, passes, and says `NOT AUDITED` of the rest, with their names.

**Cause.** That an epoch is old rests on the dates that users have signed.

**Fix.** An invitation, now of version 3, carries its maker's dated epochs. `invite` seals first, so that one is recent. The newcomer holds them against each horizon, in a jump and in an audit, as it would its own.
Dates at which the maker's clock seemed fast are left out. All lapse with a `resume`, which may choose a branch whose epochs are older. It costs `invite` a round trip, and the invitation about 15 bytes a date.

**What cannot be fixed.** Take a history that two honest users made and dated a retention period ago, while this device was away. It must accept that horizon, or it could never work again.
The same two keys can sign the same bytes today. The device has no memory of those epochs in either case, so it can tell them apart only by asking somebody else, which is what a new invitation does.
Demanding more users only changes how many must collude, and `vouchers` sets that already. Demanding an administrator would stop all expiry while none is at work.
A retention of 0 allows no horizon at all.

**Tests.** `TestANewcomerRefusesABackdatedHorizon`, and `TestANewcomersAuditGoesByItsInvitersDates` with real programs. Both failed without the fix. `TestItTakesTwoUsersToBackdateAHorizonForADeviceWithNoRecentDates` shows the limit.
