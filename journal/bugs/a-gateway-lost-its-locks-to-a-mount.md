# A gateway lost its locks when a mount took its home

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. The gateway went on at the same address, and a stranger overwrote a locked file.

**The cause.** The command moves into the mount's process, and made a new table there.

**The fix.** The table travels with the command, as a cache's promises do.

**The test.** `TestLocksMoveWithTheirGateway`, and `reports/gateway-lock-outlasts-a-mount-of-its-home`.

**The cost.** Each change of a lock is one more message to the gateway's own process, if that is a guest.
