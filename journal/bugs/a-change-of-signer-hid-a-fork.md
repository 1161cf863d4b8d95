# A change of signer during an exchange hid a fork

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md).

**How it showed.** The servers held a revoked administrator's key, and had resumed with it on Bob's branch. His home had no endorsement of the thief's node. That node signed the head in his note, so Alice refused it.
Before he read hers, the founding node signed his next head. He took her note for stale, and both went on. The servers could do that in every exchange.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**The cause.** Bob looks for the fork in a stale note if its author would refuse his own. He asked that of the note that he would write now, and not of the one that she had.

**The fix.** He asks it of every node in his policy (`verify/refusal.go`).

**The test.** `TestAChangeOfSignerDuringAnExchangeHidesNoFork`.

**The cost.** None in format. A home that has all its endorsements no longer checks the signatures of a stale note's lineage. With 4,000 amendments, each such note
held the device up for 0.3 s, as often as a colleague cared to send it. It now takes 0.04 s.
