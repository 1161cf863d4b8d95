# An upgrade could not read old leases

2027-01-05

**How it showed.** Renewals and the record of holds had each grown by a byte, and no version had changed. So the program could not decode a history, a log or a journal in which
an earlier one had used a lease or a lock. The frozen folders had neither, and their test passed. Old and new programs also still talked to each other, though they could not read each other's messages.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** Several fixes changed formats, and each left the version to the others.

**The fix.** A renewal and a record of holds without lapsing leases have their old bytes again. An entry of the log says by which rule an update that came too early is treated, so an upgraded node
makes the epochs that it had shown. The ledger is at version 3, which keeps old programs from taking new data for damage. Every service of a node has a new name, and a client says when it meets another version.
An old history with a renaming is refused in words, where it would have been set aside as damaged. [history.md](../../docs/upgrading.md#old-formats) lists all the changes.

**The tests.** `TestFrozenDataStaysReadable`, whose `v2` was written by `17496af` with a lease, a lock and a renewal in a journal, and `internal/server/ledger/version_test.go`.

**The cost.** All nodes and clients must be upgraded together, and there is no way back.
