# A truncation with no lock erases what a holder saves later

This bug is open. Two fixes were tried, and both were undone.

**How it shows.** Alice opens a file with `O_TRUNC`. Bob locks it on another machine, writes, and closes it. Alice then takes a lock, and her `close` empties the file.
A tester of the mount's fixes found it.

**Cause.** A truncation waits in the draft, so that other machines never see a file half rewritten. A lock moves the draft onto the newest version, and repeats the truncation there.

**Tests.** `TestACutWithNoLockKeepsWhatAHolderWritesBeforeTheNextLock`, `TestACutWithWritesAndNoLockKeepsWhatAHolderWritesBeforeTheNextLock`
and the scenario `childs-free-lock-leaves-a-cut-unsaved` are expected to fail.

## The first attempt

A truncation read which version was the newest. If another machine had saved other bytes beyond the cut by the time of the lock, the truncation was left out. If the program had also written, its draft was dropped and the lock failed.
A tester broke that in three ways, which these scenarios keep:

- Nothing refused the program's later writes, so a flushed buffer or a mapping's pages went into Bob's version (`overtaken-rewrite-is-mixed-into-a-holders-save`).
- If the file had been new or empty, the truncation was left out and the writes were kept, with no error (`rewrite-of-a-new-file-is-mixed-with-a-holders-save`).
- The read hung while the servers were away. A program that was stopped there still truncated, and its exit saved an empty file (`interrupted-ftruncate-empties-the-file`).

## The second attempt

The read got a time limit, no draft was dropped, and only a bare truncation was left out: one with no unsaved bytes.
A tester broke that with the usual order of calls: `open` with `O_TRUNC`, `flock`, `write`. The truncation is bare at the lock only because the writes come after it.
If Bob had appended a line meanwhile, Alice's bytes landed on the old ones, and every call succeeded. In free-running loops the old text outlived 12 of 88 rewrites (`locked-rewrite-keeps-the-truncated-bytes`).

## Why it was undone

At the lock, the mount cannot know whether writes will follow. A bare truncation that is left out leaves old bytes under later writes, and one that is made erases the holder's save.
The first gives a file that nobody wrote, and the second gives Alice's whole, so the truncation is made again, and reads nothing. `cut_test.go` checks that it is never left out.

Saving every truncation at once was not tried, since it would show other machines an empty file during each rewrite.

## What was kept: a child's wait

Another tester found that [the fix for a bystander's lock](a-bystanders-failed-lock-saved-half-a-file.md) had widened the bug. A child of Alice's that lacked her descriptor counted as a stranger,
so its wait for a lock saved nothing, and her `close` erased even what Bob wrote during that wait.

A request that waits now saves the drafts of the asker's ancestors first (`childs-wait-for-a-lock-leaves-a-cut-unsaved`). The cost is that other machines see what the parent has written to that file so far.
A child's `flock` that is granted or refused at once still saves nothing of theirs.
