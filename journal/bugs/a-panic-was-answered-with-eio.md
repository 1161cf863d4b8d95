# A panic in a request was answered with EIO, and left no trace

Date: 2027-01-09. Status: fixed.

**Found by** a review of what the code assumes of its libraries.

**Cause.** go-fuse recovers a handler's panic, and logs it at a level that the mount does not print. A lock that the handler held would hang the mount.

**Fix.** The panic goes on, and ends the process with its trace.

**Test.** `TestAPanicInARequestIsNotSwallowed`.
