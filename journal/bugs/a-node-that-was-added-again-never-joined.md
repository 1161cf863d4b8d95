# A node that was added again after a restore never joined

**How it showed.** Two nodes were added after a backup. After the restore only the second was added again, so it got another id. It never joined, and was told to correct a `join` line that was right.
A tester of the operator's tools found this bug. Nothing was lost.

**Cause.** The node took its id from its `membership` file, which was from the history that was given up.

**Fix** (`checkJoin` in `internal/server/node/membership.go`). If an edited `join` line gives the node another id than that file does, it refuses to start, and says to correct the line or to move the file aside.
It cannot tell which of the two is wrong. The guide to restoring now has that step.

**Test.** `TestANodeThatIsAddedAgainUnderAnotherIDIsToldToDropItsMembership`.

**Cost.** A node that has run before no longer starts with a new `join` line that has it in the wrong place.
