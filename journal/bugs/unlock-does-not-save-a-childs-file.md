# An unlock did not save a child's file

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A holder's child edited a file and kept it open. The next holder read the old value, and the child's late `close` replaced its work.

**Cause.** An unlock saved only the drafts of the lock's own process.

**Fix.** Releasing an exclusive lock also saves the edits of that process's descendants, and of those of the process that opened the lock's file, as a shell does. Processes outside the mount's PID namespace count as one. While such a lock is held, each draft costs a walk of `/proc` for each thread that writes it.

Rewrites and new files are left to their `close`, or a build tool's every unlock would publish its compilers' output half written. They fail with `EIO` if the next holder has saved.

**A worker that is no descendant** cannot be told from a stranger, since nothing in FUSE says who works under a lock. A review pointed out that a fix need not tell them apart.
Saving every edit at the unlock was not built: any SQLite commit on the mount would publish half of another program's edit, against the promise of whole versions.
Instead an edit that is unsaved when an exclusive lock is released counts as late. Its save fails with `EIO`, and is copied to `unsaved/`, if another machine has since
changed the same bytes, or replaced the file, under a lock or an exclusive lease. Other bytes are merged as before. The mount cannot see a mapping's dirty pages, so those are late if their descriptor was open at such an unlock.

**Cost.** The next holder still reads the file without the worker's edit, and only the worker hears of it. A true stranger gets `EIO` too, where the last `close` used to win.

**Tests.** The scenarios `unlock-does-not-save-a-childs-file` and `unlock-does-not-save-an-unrelated-workers-file`, and `TestAnEditThatOutlivesALockUndoesNothingOfTheNextHolders`.
