# Two calls confirmed what was not saved yet

**How it showed.** Ten writes through a descriptor with `O_APPEND|O_SYNC` returned, the mount was killed, and none was there.
A file that was made with `O_CREAT|O_RDONLY` did not exist for other machines when its `close` had returned.
Reviewers of the mount found these bugs at commit 17496af.

**Cause.** Appends bypass the kernel's pages, and the kernel then sends no `fsync` for `O_SYNC`. `Write` did not look at the flags.
`Flush` saved only for descriptors that can write.

**Fix.** `Write` saves before it returns if the request has `O_DSYNC`, which `O_SYNC` and `RWF_DSYNC` include. That save is never deferred.
If it fails, the appended bytes are taken out of the draft again, so that repeating the write doubles nothing. For the same reason only a
signal that ends the program ends the wait. `Flush` also saves for the descriptor that has created the file.

**Tests.** The scenarios `synchronous-append-is-not-saved`, `sync-append-is-not-saved`, `close-of-read-only-create-saves-nothing` and
`close-of-created-file-does-not-save`, and `TestASynchronousAppendThatFailsHasWrittenNothing`.

**Cost.** Each such write, and each such `close`, waits for one update.
