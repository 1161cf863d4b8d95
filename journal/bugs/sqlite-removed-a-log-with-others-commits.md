# SQLite in WAL mode removed a log that held other machines' commits

**How it showed.** A machine with an open connection was paused, and another connected and committed. When the first one
disconnected last, those commits were gone.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** The second machine breaks only the lock on the index, `NAME-shm`, since the shared locks on the database do not conflict.
SQLite closes the index, which ended the fence, and then removes `NAME-wal`, believing its own old index.

**Fix.** When a process lets go of a lost lock on a WAL index, its lock on the database counts as lost too, until it has closed that.
An unlock first confirms the lock, so that a loss is known by then. The log stays, and the next connection recovers it.

**Test.** The scenario `sqlite-wal-loses-commits`.

**Cost.** None.
