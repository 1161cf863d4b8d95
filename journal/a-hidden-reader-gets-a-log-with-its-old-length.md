# A hidden reader gets a rewritten log with its old length

This bug is open.

**How it shows.** A mount runs in a PID namespace of its own, and a program outside follows a log of 110 bytes. Another machine replaces it with 200 others, and the next read gives 110 of those.
A tester of the mount's fixes found it.

**Likely cause**, from reading the code. [The earlier fix](a-rewritten-log-was-read-with-its-old-length.md) reaches the kernel's inode through the reader's descriptor in `/proc`, or else by its path. A lookup never gives a followed log's inode.

**Fix.** None has been tried.

**Test.** The scenario `hidden-reader-gets-a-log-with-its-old-length`, which is expected to fail.
