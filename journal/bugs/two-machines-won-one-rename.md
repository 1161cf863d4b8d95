# Two machines both won one rename

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. Two machines renamed `job` to `job.taken` at once, and both calls succeeded.

**Cause.** The winner's rename fell between the loser's two lookups. Both gave one node, so the kernel took the names for links, sent no request, and reported success. Directories had the same fault.

**Fix.** A node remembers the threads that have looked it up and not used it since. If one of them finds it under another name, and the first is no longer a link to it, the lookup
fails with `ESTALE`, on which the kernel starts the call again. If the kernel already has the new name, it swallows one error, so there are two.

**What failed.** Remembering only the last thread loses to any `stat` in between. Answering with a second node needs no error, but `inotify_add_watch` also looks up and uses nothing,
and its directory then had two inodes (`renamed-entry-gets-a-second-inode`).

**Left.** Threads outside the mount's PID namespace have no numbers. One of them can use up another's error, if the new name existed before. The guard also [refused other calls](the-guard-of-renames-refused-other-calls.md).

**Tests.** `two-machines-both-win-one-rename`, `TestTheSecondLookupOfARenameThatHasLostStartsItAgain`.
