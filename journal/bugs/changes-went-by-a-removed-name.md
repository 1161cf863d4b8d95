# Changes to a hard-linked file went by a name that another machine had removed

**How it showed.** A mount had seen two names of a file, and another machine removed one. `chmod`, `truncate` and `ln` of the other then kept failing with `ESTALE`.
In a large tree saves failed too, and a shell's `>>` lost its line, since a shell ignores a failed `close`. A tester of the clients found it.

**Cause.** The mount sent changes by the name that it had learnt last, not by the one that was looked up last. When that was gone, it searched the tree
although it knew another name.

**Fix.** Each lookup makes its name the one that the file goes by. The search for an open file first tries the other names at which it was seen.

**Tests.** `TestAChangeByPathGoesByTheNameThatWasLookedUp` and `TestAnOpenFileIsSavedByAnotherOfItsNamesWithoutASearch`.

**Cost.** A search makes up to one more read for each known name.
