# Two more deadlocks on one home

Date: 2027-01-05. Status: current.

**How it showed.** (1) In `forkguard cat LIST | while read f; do forkguard ...; done`, everything hung for ever if the `cat` had become the
guest of an unrelated command that then finished. (2) So did `put -r ... 2>&1 | while read ...`, once it had said more than a pipe holds.
A [reviewer of the fixes for commands](../reviews/reviewing-commands.md) found these bugs.

**The cause.** (1) A host that was done took no more guests, and kept the home until the present ones had ended. Its guest waited for the
reader, whose command waited for the home. (2) A command that takes no guests wrote its messages while it held the home.

**The fix.** (1) A host that is done still takes a guest while it is waiting to write to another. (2) Such a command's messages go out
as the reader takes them, and wait in memory otherwise.

**The test.** The scenarios `a-host-that-is-done-deadlocks-its-guests-reader` and `many-messages-piped-into-a-loop-deadlock`.

**The cost.** A host exits later while one of its guests has a slow reader.
