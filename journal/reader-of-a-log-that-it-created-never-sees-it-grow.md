# The reader of a new log never saw it grow

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. An idle program had created the log, and a reader on its mount missed another machine's appends.

**Cause.** Only a file with no draft follows appends, and a new file has an empty one.

**Fix.** Such a draft joins the file that has taken its name, as it does at a lookup, and is saved. One that has emptied the file stays, since its writer has begun a rewrite.

**Test.** `reader-of-a-log-that-it-created-never-sees-it-grow`, which was seen to fail at 939509c.
