# A log of a tree failed for a path that was once private

Date: 2027-01-10. Status: current.

**How it showed.** A private directory was emptied and lost its rule. For somebody who had never been its reader, `log -r` of anything below
it then failed with "not a reader". An independent test of forks and keys found this bug at commit 250a4590.

**The cause.** The log needs the path's tags under each earlier policy, and gave up if it could not make them. A new watcher also went
through all earlier policies, and not only those since its start.

**The fix.** It passes over such a time, and names it as the plain `log` does.

**The test.** `TestALogOfATreeNamesTheTimeInWhichItWasPrivate`.

**The cost.** None.
