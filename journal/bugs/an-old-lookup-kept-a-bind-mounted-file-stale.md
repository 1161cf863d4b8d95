# A bind-mounted file stayed stale for a hidden program, or after a `stat` by its own path

**How it showed.** A mount ran in a PID namespace of its own, and one of its files was bind-mounted and kept open. Another machine saved the file. Every later `open` through the bind mount showed the old version, and an edit undid the new one.
It was a known gap of [the earlier fix](a-bind-mounted-file-was-stale-for-ever.md), whose bug a tester of the clients had found.

**Cause.** The mount took every `open` by a thread that it cannot see for one that follows a lookup. For other threads a lookup counted however old it was.

**Fix.** A lookup counts for a second, and those of hidden threads are remembered for each file. After an older one the mount reads the file anew. If there is a newer version it answers `ESTALE`, and the kernel tries again.
A call by path then makes a new lookup. Any other comes with none, and moves the file to its newest version. So a call by path that has merely stalled does not move other programs' descriptors.

**Tests.** `TestAFileThatIsReachedWithNoLookupIsFreshForAThreadThatCannotBeSeen`, `TestAnOpenLongAfterALookupNeitherShowsAnOldVersionNorMovesOtherDescriptors`, and the scenario `hidden-program-opens-a-stale-bind-mounted-file`.

**Cost.** A read for each such `open`. A hidden program waits a quarter of a second when it is the first to find a newer version of an open file.
A call by path fails with `ESTALE` if it stalls for over a second after its lookup twice, and another machine saves the file each time. [That first second is left](a-bind-mounted-file-was-stale-for-ever.md#what-is-left).
