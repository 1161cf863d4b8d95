# `restore --version` wrote through hard links, and `watch` missed a write through one

Date: 2027-01-05. Status: current.

**How it showed.** `restore --version` changed a file's other names too. `watch` printed nothing for a write through a name
outside its path, if that name was removed before its next read.
A reviewer of the commands found these bugs at commit 17496af.

**The cause.** The first wrote over the entry without unlinking it. The second looked only for files that were still linked in the
later state.

**The fix.** `Client.RestoreVersion` unlinks a linked name in the same update. The watcher looks for such writes if there were
links before or after, or any was made in between, and counts every file that has changed.

**The test.** The scenario `restore-version-writes-through-hard-links`, and `TestAWatcherSeesAWriteThroughANameThatIsGone`, which
replaces a scenario that rested on sleeps.

**The cost.** One more read for `restore --version`, and a diff for `watch` when a link was made anywhere in the epochs that it
reports.
