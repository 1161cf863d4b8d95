# A thief hid an administrator's device behind another device

Date: 2027-01-05. Status: fixed.

**How it showed.** With a copy of Alice's key, a thief appointed Carol, had a device of his under her name enrol `alice/planted`, and demoted her. Or he enrolled `alice/planted`, and had that appoint Bob.
Bob then revoked the copied key. The command succeeded, and the thief was still an administrator.
A [reviewer of the fixes for commands and keys](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** [`revoke`](what-a-thief-leaves-behind.md) followed a chain of appointees only through those that it would name. And it did not name the devices that the caller owed its rights to.

**The fix** (`appointedBy` in `client/appointees.go`). It follows every chain that does not pass through the caller, and names every other administrator and administrator's device on it.

**The test.** `TestAThiefHidesNoAdministratorsDeviceBehindAnotherDevice`

**The cost.** If you owe your rights to an administrator who owes hers to the revoked key, `revoke` now asks about her too.
