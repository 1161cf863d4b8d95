# A mount took writes that it could not save

2027-01-05

**How it showed.** In a directory whose key [a thief had kept from an administrator](files-were-saved-under-a-thiefs-key.md), a mount let programs open files for writing.
The save was refused only at `close`, which shells do not check, or later still if it was deferred. The program got a bare `EACCES`, and the log did not name the thief.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** The escrow was checked as a change was encrypted. The two questions that a mount asks beforehand, `MayWrite` and `Permits`, looked only at the rules.

**The fix.** Both check the escrow, so `open` fails and nothing is deferred there. The mount logs the reason.

**The test.** `TestAMountRefusesAtOpenToWriteUnderAKeyThatWasKeptBack`

**The cost.** None beyond that check.
