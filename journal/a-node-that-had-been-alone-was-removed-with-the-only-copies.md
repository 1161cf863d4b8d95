# A node that had been alone was removed with the only copies

**How it showed.** A cluster with one active node was growing, and that node crashed while it sent the new ones their blocks. `node remove`, with no `--force`, shut it out for good, and most files were lost.
A tester of the operator's tools found this bug.

**Cause.** [The earlier fix](nodes-were-removed-with-the-only-copies.md) was content if any other node had been refilled. That could be a drained one, which holds nothing, or one that holds only its own share.

**Fix** (`isDispensable` in `internal/cli/policy_nodes.go`). Only an active node counts. And if no older node has always been active, the one that is down may have been alone, so all others but one must have been refilled.
Each block has two owners besides it, and one of those then has the block.

**A case that the first fix missed.** It was content with an older node that is active now. A tester of it lost two thirds of the files with one that had been drained and then undrained.
The command now reads in the amendments which nodes have ever been drained.

**Tests.** `TestANodeThatMayHaveBeenAloneIsNotRemovedWhileItMayHaveTheOnlyCopies`, `TestAnOlderNodeThatWasUndrainedDoesNotShowThatAnotherWasNeverAlone`, `TestANodeThatIsActiveAgainIsKnownToHaveDrained`.

**Cost.** Removing such a node while it is down takes `--force` if two others have been added or restarted since it went down. Until then the command waits, and ends at its timeout.
