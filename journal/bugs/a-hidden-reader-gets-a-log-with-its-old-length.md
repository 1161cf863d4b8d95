# A hidden reader got a rewritten log with its old length

**How it showed.** A mount ran in a PID namespace of its own, and a program outside followed a log of 110 bytes. Another machine replaced it with 200 others, and the next read gave 110 of those.
A tester of the mount's fixes found it. Such a program also read a file to its old length after locking it, if another machine had moved the file.

**Cause.** [The earlier fix](a-rewritten-log-was-read-with-its-old-length.md) reached the kernel's inode through the reader's descriptor in `/proc`, or else by its path. A lookup never gives a followed log's inode, and a moved file has left its path.

**Fix.** Each node now has a secret name in the mount's root, which no listing shows and which begins with a random prefix. The mount has that name looked up in place of the path.

**Tests.** The scenarios `hidden-reader-gets-a-log-with-its-old-length` and `hidden-lock-holder-reads-a-moved-file-to-its-old-end`.

**Cost.** The lookup needs no server, but it does need the kernel's lock on the root directory, which a change to a name there holds. So the mount waits for it no longer than ten seconds, or one second
after a save through another descriptor, and then goes on with the old size.
