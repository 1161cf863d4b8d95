# A directory that another machine had moved was listed as empty

**How it showed.** Bob renamed a directory between Alice's `opendir` and her first `readdir`. Her `ls` printed nothing, and her `cp -r` made an empty copy. Both exited with 0. A tester of the clients found it.

**Cause.** The mount lists by path, and answered `ENOENT`. The C library takes that for the end of a directory that has been removed, and reports no error.

**Fix.** The answer is `ESTALE`.

**Test.** `TestAnOpenDirectoryThatAnotherMachineHasMovedIsNotListedAsEmpty`.

**Cost.** An open directory that another machine has removed gives that error too, where a local disk shows it as empty.
