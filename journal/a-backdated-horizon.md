# Servers and two users can backdate a horizon for a device that has done no recent work

Date: 2027-01-09. Status: open.

**Found by** a review of the limits that the manual states. Its audit then starts after their forgery, passes, and says `NOT AUDITED` of the rest, with their names.

**Cause.** That an epoch is old rests on the dates that users have signed.

**State.** For a device that was away, no fix is possible while history expires. Take a history that two honest users made and dated a retention period ago, while this device was away. It must accept that horizon, or it could never work again.
The same two keys can sign the same bytes today. The device has no memory of those epochs in either case, so it can tell them apart only by asking somebody else.
One that worked before them does refuse, by its own dates. Demanding more users only changes how many must collude, and `vouchers` sets that already. Demanding an administrator would stop all expiry while none is at work.
A retention of 0 allows no horizon at all.

**Left to try**, for a newcomer: his invitation is somebody else's word, and could carry its maker's dated sizes.

**Test.** `TestANewcomerRefusesABackdatedHorizon` is expected to fail. `TestAnAuditIsNotFobbedOffWithABackdatedHorizon` demands what holds.
