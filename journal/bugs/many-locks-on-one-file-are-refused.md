# Many locks on one file refuse locks that conflict with nothing

Date: 2027-01-10. Status: open.

**How it showed.** An independent test of the limits found it. About the 650th shared `flock` on a file was refused, and so was a free range beside 1,400 others.

**Cause.** All locks of one kind on a file share a record of 16,000 bytes. Once that is full, every other lock counts as in the way.

**What a fix needs.** The record would have to be split by device, which needs a new version of the rules for applying updates, and waits for the next one. A client could instead hold the union of its owners' ranges as one lock. That would mend shared locks, but not many ranges, and one owner's loss would be every owner's. We built neither.

**Test.** The scenario `many-locks-on-one-file-refuse-locks-that-conflict-with-nothing` is expected to fail.
