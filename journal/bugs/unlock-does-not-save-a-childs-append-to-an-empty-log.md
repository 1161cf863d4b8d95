# An unlock did not save a child's append to an empty log

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of locks. The next holder read the log without that line.

**Cause.** [An unlock leaves out](unlock-does-not-save-a-childs-file.md) a descendant's draft of an empty file, which may be half of a shell's `>file`.

**Fix.** It saves one that has appends, as the timer soon would.

**Test.** `unlock-does-not-save-a-childs-append-to-an-empty-log`, which was seen to fail at 939509c.
