# An open shows every confirmed save, or fails

Date: 2027-01-10. Status: in use.

**Problem.** Unsaved writes kept their file at its old version, also for programs that opened it by name afterwards. That was listed as a stale read. A review then showed that it loses data with no fault:
under a lock file, Alice marks a counter's file as busy through a descriptor that she has kept, opens it by name, and misses Bob's step. Two steps gave 1, and no call failed.
The model test had excused exactly those reads.

| option | result |
| --- | --- |
| A second inode for the new opener | [Tried before](bugs/unsaved-rewrite-hides-anothers-append.md). It lost data in four ways |
| Show appends behind a rewrite | Tried before. Readers got bytes that the file never had |
| Save the draft at the open | Tried before. A look changed its writer's outcome, and showed half-written files |
| Lay the draft over the newer version where no byte moves, and else fail with `ESTALE` | Chosen. It keeps one inode, and a refused open changes nothing |

**What counts as later.** The plan spared any draft that would replace the newer version at its close. But an edit carries the old version's bytes, so under a lock made with `mkdir` the same step would be lost.
Sparing no edit failed `bystanders-failed-lock-saves-half-a-file`, where two edits simply race. So an edit is spared unless something shows that the writers took turns:
the other save was under a lock, or this device had heard of it before the edit began. Any lock that goes through the file system gives one of those. One that is kept elsewhere may not.

**The same loss with no open.** A holder that marked the file and called `fsync` put the old count back, if the previous holder's child had rewritten the file: such a save is not counted in the file, and shows only in its history.
An edit under a lock now looks there before it replaces a version, and fails with a copy kept.
The first fix left a lock made with `mkdir` to the last who closes. An independent test then lost a step that way, even right after the open had been refused. So a save now asks what an open does: had the device heard of the other version before the edit began?
Dating a mapping's stores by when the kernel hands them over made two tests of plain races fail in some runs, so those have no date, and the last to close wins. So it may under a lock that is kept outside the file system. Both were [closed later](an-edit-is-dated-by-a-read.md).

**Two more refusals.** A mapping hands over whole pages, so such a draft is laid over only if the newer version has not changed those. And a descriptor that only reads keeps its version, unless the draft is work under a lock:
otherwise somebody else's open would give it half of each.

**`stat` does not fail.** The plan had it fail too, but `mv` and `ls -l` call it. Linux hands the caller an answer's attributes even where it does not keep them, which it does not if it was told to drop them meanwhile.
So a `stat` by name gives the size that the file has with both changes, and the writer's inode keeps its own. A request does not say whether it is `stat` or `fstat`; the mount goes by whether that thread has just looked the name up.
[An earlier attempt](bugs/stat-missed-an-append-beside-an-unsaved-write.md) did that too, and so did the first one here: a writer that cut or mapped its descriptor by that size saved zeros, or got `SIGBUS`.
So a process whose own bytes are yet to move still gets the size of its descriptor. The other flaw of that attempt was an `open` that saved, and that now fails.

**Pages that outlive a lock.** A worker's dirty page was taken for the work of the next holder on its mount, if that had the file open, and so overwrote another machine's locked edit.
The mount now collects such pages between granting a lock and saying so. A first trial did that before asking for the lock, which misses what is written during the wait.

**Tests.** `locked-open-misses-the-previous-holders-edit`, `TestAnOpenBesideADraftShowsEveryConfirmedSaveOrFails`, `idle-holders-unlock-saves-a-late-page-over-the-next-holder`, and `TestContentsAgainstAModel`, which now excuses no read.
