# One impossible symlink ended a whole `get -r`

Date: 2027-01-05. Status: current.

**How it showed.** A colleague stored a symlink whose target was empty or held NUL. `get -r` of any tree around it stopped there.
A reviewer of the defences against hostile users found this bug.

**The cause.** The kernel's refusal counted as a failure of the local disk.

**The fix.** `get -r` names the entry, fetches the rest, and exits 1.

**The test.** `TestSymlinksThatNoDiskCanHoldDoNotEndAFetch`.

**The cost.** None.
