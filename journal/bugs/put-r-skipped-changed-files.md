# `put -r` skipped changed files

Date: 2027-01-05. Status: current.

**How it showed.** Two reproducible builds differed in a file of the same size and mtime. If both existed before the first was
saved, `put -r` of the second sent nothing and exited 0. A colleague's bytes stayed in place in the same way.
Reviewers of the commands and of the defences against hostile users found this bug at commit 17496af.

**The cause.** A file counted as unchanged, unread, if its local ctime was before the saved entry's change time. That does not
show that the entry came from this local file, and the entry's writer chooses its time.

**The fix.** The shortcut is gone. Every file of the same size is read, encrypted as the saved one was, and compared by hash.

**The test.** The scenarios `put-r-skips-a-changed-file` and `put-r-keeps-a-colleagues-bytes`.

**The cost.** `put -r` of an unchanged tree reads all of it from the local disk, and fetches the index blocks of large files. It
still uploads nothing.
