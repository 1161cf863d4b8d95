# A lock holder's `close` fails for another program's append

This bug is open.

**How it shows.** A program with an `fcntl` lock has had its append saved. The home fills up, and another program appends. The first one's `close` fails, and its second try doubles the record.
A tester of the mount's fixes found it.

**Cause**, from reading the code. [The earlier fix](a-close-failed-for-anothers-append.md) covers the save of the `close`, but not that of the unlock which follows. That saves all that was written to the locked file, and reports any failure.

**Fix.** None has been tried. One must still report what a holder has had another process write for it.

**Test.** The scenario `lock-holders-close-fails-for-anothers-append`, which is expected to fail.
