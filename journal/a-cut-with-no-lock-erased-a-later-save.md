# A truncation with no lock erased what a holder saved later

**How it showed.** Alice opened a file with `O_TRUNC`. Bob locked it on another machine, wrote, and closed it. Alice then took a lock, and her `close` emptied the file.
A tester of the mount's fixes found it. Another found that [the fix for a bystander's lock](a-bystanders-failed-lock-saved-half-a-file.md) had widened it:
the same happened if the lock was asked for by a child of hers that lacked her descriptor, even if Bob wrote during its wait.

**Cause.** A truncation waits in the draft, so that other machines never see a file half rewritten. A lock moved the draft onto the newest version, and repeated the truncation there.
Her child counted as a stranger, so its wait saved nothing.

**Fix.** A truncation under no lock notes which version is the newest. When its program asks for a lock, that is compared with the newest version then.
If another machine has put other bytes beyond the cut, a bare truncation counts as having come before that save, which has replaced the whole file, and is left out.
It is bare if the file has no unsaved bytes, not even in a mapping, and has not been made longer since.

A request that waits also saves the drafts of the asker's ancestors first. A `flock` that is granted at once covers theirs only if that is a bare truncation, and one that is refused still saves nothing of theirs.

A program that takes no lock is still the last writer when it closes, and replaces the whole file. Leaving its truncation out too would keep `> log` from emptying a busy log.
Saving every truncation at once would show other machines an empty file during each rewrite.

**Tests.** `TestACutWithNoLockKeepsWhatAHolderWritesBeforeTheNextLock` and the others in `cut_test.go`, and the scenario `childs-wait-for-a-lock-leaves-a-cut-unsaved`.

**Cost.** One more read for `ftruncate` or `O_TRUNC` of a file that is not locked. While the servers are away, the call waits a second for it.
A truncation that is left out removes none of the old bytes that the other machine's version has kept. A child that waits for a lock shows other machines what its parent has written to that file so far.

## What is left

A truncation that is not bare still takes effect when it is saved, and removes what a holder has saved before the request for the lock. So does one whose read failed or took over a second.
`TestACutWithWritesAndNoLockKeepsWhatAHolderWritesBeforeTheNextLock` shows the first, and is expected to fail.

The first fix tried to cover it, by dropping such a draft and failing the lock. That [left files which nobody had written](an-overtaken-rewrite-was-mixed-into-a-save.md), and was taken out.
A sound fix would have to refuse every later write of that program, also through mappings, and must not fail a parent for its child's lock. That has not been tried.
