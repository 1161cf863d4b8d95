# An unlock did not save a child's file

Date: 2027-01-09. Status: fixed, but for the case at the end of the fix.

**How it showed.** An independent test of the mount found it. A holder's child edited a file and kept it open. The next holder read the old value, and the child's late `close` replaced its work.

**Cause.** An unlock saved only the drafts of the lock's own process.

**Fix.** Releasing an exclusive lock also saves the edits of that process's descendants, and of those of the process that opened the lock's file, as a shell does. Processes outside the mount's PID namespace count as one. While such a lock is held, each draft costs a walk of `/proc` for each thread that writes it.

Rewrites and new files are left to their `close`, or a build tool's every unlock would publish its compilers' output half written. They fail with `EIO` if the next holder has saved.
A worker that is no descendant cannot be told from a stranger, since nothing in FUSE says who works under a lock. Its file is still saved only by its own `close`: `unlock-does-not-save-an-unrelated-workers-file` is expected to fail.

**Test.** The scenario `unlock-does-not-save-a-childs-file`.
