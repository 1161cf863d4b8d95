# A stale view chose the file that was changed or locked

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. Under `--stale`, after another machine had renamed `f` to `f.old`, a rewrite, an `fchmod` or a lock of `f` reached `f.old`.
An `rmdir` made a renamed directory look removed, a lock failed after the mount's own rename, and a failed `removexattr` showed a later write before an earlier one.

**Cause.** The view answered a lookup, and a list of later checks tried to catch the calls that this had misled. Each missed a case.

**Fix.** A view answers lookups only with directories, and the four later checks are deleted. A directory from a view is confirmed when it is opened or entered, and is removed or
renamed on condition of its ID. A thread that was led to it by a path which it has left walks again. Every fresh read that shows something new ends the view, in one place.

**What failed.** Confirming with the file's bytes switched off fetching ahead, which counts misses. Giving a renamed directory a second node split its locks and watches
(`stale-mount-grants-a-renamed-directorys-lock-twice`). Dropping the view altogether lets a hostile writer stall mounts that keep out of his directory.

**Cost.** Without a lease, a round trip for each file's lookup and each `opendir`. Not measured.

**Left.** With `--allow-other`, `chdir` sends no request of its own, and so is not confirmed.

**Tests.** `stale-open-overwrites-a-renamed-file`, `stale-fchmod-changes-a-renamed-file`, `stale-lock-is-taken-on-a-renamed-file`, `stale-rmdir-empties-another-directory`,
`stale-mount-refuses-a-lock-after-its-own-rename`, `stale-mount-shows-a-later-write-first`, `TestADirectoryThatAStaleViewHasGivenIsNotChangedUnderItsNewName`.
