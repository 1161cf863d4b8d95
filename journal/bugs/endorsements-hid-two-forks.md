# Endorsements hid two forks

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md).

The servers hold a revoked administrator's key, and keep Bob from the revocation. They raise the generation on his side, so Alice's notes are stale to him.
She must then find the fork in his note, by [its endorsements](a-revoked-key-raised-a-false-alarm.md).

**How it showed.** In two cases she refused his note, and went on saving.

1. The thief resumed from before a true node was admitted, and admitted it under another number. Bob recovered. He knew its key, so he kept no new endorsement. Alice looked for its number, and found none.
2. Bob had once been an administrator. The thief appointed him again, enrolled a device in his name, and had that admit a node. Alice takes no former administrator's word in his own note, and so never looked at the endorsement.

A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found these bugs.

**The cause.** The writer of a note knew nodes by key, and the reader by number. And the reader looked at endorsements only once she had followed the admissions, although a true node's signature needs none.

**The fix.** A head that fails under its number is tried under the key of each known node. Endorsements are judged whatever the admissions are.
Only those of an earlier generation than the reader's still need admissions, since anybody may hold a head that was cut off.

**The tests.** `TestATrueNodeUnderAnotherNumberHidesNoFork`, `TestANodeThatWasAdmittedInAFormerAdministratorsNameHidesNoFork` and `TestAnEndorsementCountsUnderAnyNumberOfItsSigner`.

Two tests changed. In `TestNoteCannotFrameTheServers`, the unknown node was a true one under a wrong number, and now has a key of its own.
`TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord` refused a true endorsement beside bad admissions. It now runs each case with none, with one, and with one of an earlier generation.

**The cost.** A note with an unknown signer takes up to four checks of a signature for each node.
