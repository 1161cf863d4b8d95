# A node that had been alone was removed with the only copies

**How it showed.** A cluster with one active node was growing, and that node crashed while it sent the new ones their blocks. `node remove`, with no `--force`, shut it out for good, and most files were lost.
A tester of the operator's tools found this bug.

**Cause.** [The earlier fix](nodes-were-removed-with-the-only-copies.md) was content if any other node had been refilled. That could be a drained one, which holds nothing, or one that holds only its own share.

**Fix** (`isDispensable` in `internal/cli/policy_nodes.go`). Only an active node counts. And if no active node is older than the one that is down, that one may have been alone, so all others but one must have been refilled.
Each block has two owners besides it, and one of those then has the block.

**Test.** `TestANodeThatMayHaveBeenAloneIsNotRemovedWhileItMayHaveTheOnlyCopies`.

**Cost.** Removing the oldest node while it is down takes `--force` if two others have been added or restarted since it went down. Until then the command waits, and ends at its timeout.
