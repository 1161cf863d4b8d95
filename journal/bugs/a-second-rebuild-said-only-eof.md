# A rebuild that was run again said only "EOF"

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the runbooks, as a lead. We killed `node rebuild` after 7 to 65 ms, and ran it again at once. Of 30 second runs 10 failed, six with `node 0: EOF`. The cluster then stayed down until a third.

**Cause.** A node that a rebuild has frozen restarts when that connection ends. The next command met it while it was closing.

**Fix.** Until the command has shown or changed anything, a node's failure makes it begin again, for five seconds. After that, its error says what to do. Naming a node that is down is refused that much later.

**Test.** `rebuild-outlasts-a-node-that-restarts`, which was seen to fail without the fix.
