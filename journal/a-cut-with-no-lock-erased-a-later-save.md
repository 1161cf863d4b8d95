# A truncation with no lock erased what a holder saved later

**How it showed.** Alice opened a file with `O_TRUNC`. Bob locked it on another machine, wrote, and closed it. Alice then took a lock, and her `close` emptied the file.
A tester of the mount's fixes found it. Another found that [the fix for a bystander's lock](a-bystanders-failed-lock-saved-half-a-file.md) had widened it:
the same happened if the lock was asked for by a child of hers that lacked her descriptor, even if Bob wrote during its wait.

**Cause.** A truncation waits in the draft, so that other machines never see a file half rewritten. A lock moved the draft onto the newest version, and repeated the truncation there.
Her child counted as a stranger, so its wait saved nothing.

**Fix.** A truncation under no lock notes which version is the newest. When its program asks for a lock, that is compared with the newest version then.
If another machine has put other bytes beyond the cut, the truncation counts as having come before that save, which has replaced the whole file, and is left out.
If it had removed something, and the program has also written to the file or made it longer, leaving it out would mix new bytes with old ones. The draft is then dropped, and the lock and `close` fail with `EIO`.

A request that waits also saves the drafts of the asker's ancestors first. A `flock` that is granted at once covers theirs only if that is a bare truncation, and one that is refused still saves nothing of theirs.

A program that takes no lock is still the last writer when it closes, and replaces the whole file. Leaving its truncation out too would keep `> log` from emptying a busy log.
Saving every truncation at once would show other machines an empty file during each rewrite.

**Tests.** `TestACutWithNoLockKeepsWhatAHolderWritesBeforeTheNextLock` and the others in `cut_test.go`, and the scenario `childs-wait-for-a-lock-leaves-a-cut-unsaved`.

**Cost.** One more read for `ftruncate` or `O_TRUNC` of a file that is not locked, so `ftruncate` now waits while the servers are away. If that read fails, the truncation is saved as it was before.
A truncation that is left out removes none of the old bytes that the other machine's version has kept. A child that waits for a lock shows other machines what its parent has written to that file so far. One that is granted a lock has its unlock save the parent's bare truncation.
A draft whose writers the mount cannot see counts as the asker's, so there a bystander's lock can make an overtaken rewrite fail.
