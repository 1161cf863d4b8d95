# Under `--stale`, a file that existed could not be opened for writing

**How it showed.** In the mounts' recorder (seed 77123), another machine ran `mv f f.1; printf new >f`. An open of `f` with `O_WRONLY|O_APPEND` then failed with `ENOENT`.
But "opening a file for writing always finds its newest version". It fails every time if the view is taken between the two commands, also at 871394b. Nothing was lost.
The mounts' recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** The mount confirmed a file when the kernel asked to open it. After a lookup that finds nothing the kernel does not ask, and a lookup does not say what it is for.

**The fix.** When a view lacks a name, the mount looks in `/proc` at the call in which the thread waits. If that opens for writing or truncates, a fresh read confirms the miss.
An open also confirms the file before it checks the mode. It used to give `EACCES` for a mode that only the view still showed.

**The tests.** `TestAStaleMountWritesAFileThatItsViewLacks` and `TestNoWriterIsRefusedForAModeThatOnlyAStaleViewShows`.

**The cost.** A reader's miss still asks no server, but takes about 110 µs where it took 42, on a busy machine. Creating a file while a view is in use takes one more read, and so does any miss of `openat2`.

## What is left

- If the mount may not trace the program, or the call comes through `io_uring`, a writer's lookup looks just like a reader's.
  Confirming all such misses would close the first case. But a mount without root may often trace nobody, and each miss of a compiler's search would then go to the servers.
  (`TestAStaleViewHidesNoFileFromAWriterWhoseCallCannotBeSeen`)
- The kernel refuses some opens by what a lookup has found: a directory in a file's place, a file in a directory's, and under `--allow-other` a mode.
  To catch those, every lookup that succeeds would need the look in `/proc` too. This is [inherent](../a-lookup-does-not-say-what-it-is-for.md).

## The workload was wrong too

The same run saw `rename` fail with `ENOENT` after `rm f; printf new >f`. That is within "other machines' changes show late": a rename must not act on the wrong file, but nothing says that it finds a new name.
The same holds for `chmod`, and for opening a file to read and lock it. In those four cases of `overtaken`, the other machine now replaces `f` by a rename, so that every view has the name.
What the old view shows, the call, and the result that is demanded are as before, and no failure is excused. The case of appending is unchanged.
