# Reviewing the fixes for storage and commands again

Date: 2027-01-05. Status: current.

A second reader went over the fixes that came of [the review of storage](reviewing-storage.md) and [that of commands](reviewing-commands.md).

| finding | state |
| --- | --- |
| [A sweep freed a snapshot whose index was away](../bugs/a-sweep-freed-a-file-whose-index-was-away.md) | fixed |
| [A very deep symlink escaped the check](../bugs/a-very-deep-symlink-escaped-the-check.md) | fixed |
| [`--save-again` trusts a counter that was used twice](../bugs/saving-again-trusts-a-counter-that-was-used-twice.md) | tried, and still open |

**Held, by reading only:** the wait in `node remove`, the charges on the reserve, the restore that only reads, the withdrawal of stale removals,
the admission of guests by a host that is closing, and the backlog of messages.

**Two doubts were reproduced later, and fixed:**

- [`--save-again` dropped a write](../bugs/saving-again-dropped-a-write-through-a-forgotten-link.md) through a hard link that was gone, once the chosen head had expired.
- [A fetched symlink that leads only further down](../bugs/a-downward-symlink-was-followed.md) was followed, even to a file of the user's own.

**Changed tests.** The fault `left-behind` was only split into functions, and does what it did. `TestAnUnchangedTreeIsNotSent` allows 31 KB more for
questions about blocks, but would still fail if the files' 1 MB were sent again, and now allows no update at all. `TestSweepsFreeNothingThatIsNeededUnderFaults`
keeps its pauses, sizes and demands. Its slow upload is now staged by hand, and `TestAnOpenUploadKeepsItsBlocks` covers one that stays open.
