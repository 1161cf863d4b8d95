# The reader of a new log never saw it grow

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. An idle program had created the log, and a reader on its mount missed another machine's appends.

**Cause.** Only a file with no draft follows appends, and a new file has an empty one.

**Fix.** Such a draft joins the file that has taken its name, as it does at a lookup, and is saved. One that has emptied the file stays, since its writer has begun a rewrite.

**Cost.** If the creator has neither `O_TRUNC` nor `O_APPEND`, its first write then fails with `ESTALE`, as it is at a former end. At c5aac43 its `close` failed with `EIO`, as it still does if nobody has looked.
The other machine's text stays either way, and with `O_TRUNC` no call fails.

**Test.** `reader-of-a-log-that-it-created-never-sees-it-grow`, which was seen to fail at 939509c.
