# The guard of renames refused other calls

Date: 2027-01-09. Status: fixed, but for the cases at the end.

**Found by** an independent test of the mount's fixes. After another machine's rename, `mkdir` of the new name gave `ESTALE` for `EEXIST`. So did `cat` from outside the mount's PID namespace, if two names on its path had changed.

**Cause.** [The fix for two winners](two-machines-won-one-rename.md) refuses a lookup that may be a rename's second, and counts on the kernel to start the call again. It does that only once, and never for the name that a call is to create.

**Fix.** A rename walks to both directories first, so its two lookups follow each other. Only such a pair is refused now, which also ends a search of all nodes.
That left two `mkdir`s by one name each. For those the mount reads the number of the thread's system call, just before it would refuse.
For threads with no number, refusing a directory voids the earlier lookups for all names below it.

A later test found that `link` did not count as a use of its file, and that the second refusal fails a call if the kernel has dropped the name meanwhile. It counts now, and a thread that is seen in `open` or `stat` is never refused.

**What was not built.** A second node gives `inotify` a dead inode. A limit on the time between the lookups would give a starved renamer a false success.

**Left.** Where the mount may not trace the caller, the second of two such `mkdir`s still gets `ESTALE` once (`hidden-mkdir-of-a-renamed-directory-fails-with-estale` is expected to fail). So can a hidden thread's call with two paths that have both changed.

Without a thread's number, two `mkdir`s send the same two lookups as a rename, and so do a `stat` of the old name and an `inotify` watch on the new. The second lookup has four answers:

| answer | wrong for |
| --- | --- |
| the same node | the rename, which succeeds on two machines |
| no such name | the watch, and `stat` |
| a second node | the watch, or a cover, which silently lands on an inode that the directory's other users lack |
| an error | the `mkdir`, which changes nothing and works when it is repeated |

One narrower way is not tried: Linux 6.18 can be asked to forget an unused inode, and if it does, no rename holds it. That would not help a directory that is in use.

**Tests.** `linked-file-gives-estale-below-a-moved-directory`, `mkdir-of-a-renamed-directory-fails-with-estale`, `hidden-program-gets-estale-after-two-renames`, `TestALookupThatDoesNotFollowThatOfTheOldNameIsNoRenames`.
