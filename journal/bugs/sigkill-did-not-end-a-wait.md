# SIGKILL did not end a wait for stale pages

**How it showed.** While the servers were away, a program in `fstat` of a log that others were reading and appending to could not be killed.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** The call had the kernel drop the file's stale pages. The kernel waited for another program's read, which waited for the servers.

**Fix.** The pages are dropped in the background, and the call waits for that only until it is told to stop (`freshPages`).

**Test.** The scenario `sigkill-does-not-end-a-wait`.

**Cost.** None.
