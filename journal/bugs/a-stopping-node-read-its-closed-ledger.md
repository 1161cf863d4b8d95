# A stopping node read its closed ledger

Date: 2027-01-05. Status: current.

**How it showed.** A test that restarts nodes panicked once with "pebble: closed".
That test found this bug; who ran it was not recorded.

**The cause.** A node checks each vouch from another node against its ledger. It closes the ledger before it stops hearing the others, and did not wait for such a check.

**The fix.** Closing the front waits for the checks under way, as it does for connections, and a closed front begins none.

**The test.** `TestAClosedFrontChecksNoVouchAgainstItsLedger`.

**The cost.** One more use of the front's mutex for each vouch heard.
