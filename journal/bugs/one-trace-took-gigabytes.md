# One trace took gigabytes

2027-01-05

**How it showed.** A user buried a file's other names 200 deep, and removed one name. Each trace through that epoch then took over a gigabyte of a node's memory,
and `log` failed for good for every path that the epoch had changed.
A reviewer of the defences against hostile users found this bug at commit 17496af.

**The cause.** Apply cuts such a removal short. A trace made it in full, with no meter, and so arrived at another tree.

**The fix.** A trace is metered. No result says whether a removal was cut short, and the meter reads a little less than in apply, so it tries both outcomes.
A flag in the result would be exact, but would change the format of every epoch. A trace also failed at two amendments in one epoch, because it made the first without
its place. It now takes the second one's word for the first one's hash.

**The tests.** `TestTraceThroughTheRemovalOfANameWhoseOthersAreBuried` and `TestTraceThroughTwoAmendmentsInOneEpoch` in `internal/core/verify`.

**The cost.** None for an ordinary epoch.
