# A node that was admitted during an exchange hid a fork

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed. A tester of the fixes for forks found this bug.

**How it showed.** A thief with a revoked administrator's key had resumed on Bob's side of a fork. Bob compared Alice's note, which was stale, and was told to send his own.
The thief then admitted a node that signed Bob's heads, with no endorsement and no certificate. Alice refused Bob's note, and both went on.
In a home that proved an earlier node by a certificate alone, even a true endorsement did not help.

**The cause.** Bob left the fork to Alice because she would believe his note, but he had not written it yet. And a note had no certificates of its endorsements' signers.

**The fix.** Where an endorsement is kept back, a device keeps its last standing from before that node, and its notes carry that instead. Alice judges it as she does any endorsement, so only while her generation is no later.
A note that lacks a certificate of a signer carries all that its author has, and a reader follows them to the oldest endorsement that it judges.

This adds no false alarm. Anybody could already put any standing among a note's endorsements. A reader judges only those of its own generation or a later one, and only if a true node has signed them.

**The tests.** `TestANodeThatIsAdmittedDuringAnExchangeHidesNoFork` and `TestANodeThatIsAdmittedDuringAnExchangeHidesNoForkFromAnOldHome`.

**The cost.** One more standing in the journal and in notes, for each endorsement that hostile servers keep back. No format changes.

## A lineage that grew

The thief could instead make the lineage too long to send, in the same interval. That hid the fork if the note needed its lineage, as a newcomer's with no certificate does
(`TestALineageThatGrowsDuringAnExchangeHidesNoFork`). A device now [keeps each stale note](resumes-during-an-exchange-hide-a-fork.md), and judges it again whenever it writes one that colleagues may refuse.
