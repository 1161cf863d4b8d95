# An interrupted `ftruncate` emptied a file

**How it showed.** A program updated a file in place while the servers were away. It hung in `ftruncate` and got SIGTERM, and its exit saved an empty file.
A tester who attacked [the fix for a truncation with no lock](a-cut-with-no-lock-erased-a-later-save.md) found it.

**Cause.** That fix reads the newest version before a truncation. The read had no time limit, and the truncation was made even if a signal had ended it.

**Fix.** The read waits for a second at most. A call that is interrupted meanwhile fails, and truncates nothing.

**Test.** The scenario `interrupted-ftruncate-empties-the-file`.

**Cost.** A truncation whose read has timed out is never left out for another machine's later save.
