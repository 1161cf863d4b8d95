# An edit erased an append of exactly 4 GiB

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the limits found it. Its `close` succeeded, and the file was back at its old size.

**Cause.** Appended bytes were counted in 32 bits.

**Fix.** The high half is in a second attribute, `forkguard.laps`, which exists only once it is needed. A longer value in the first would have hidden its mark of a split call from older programs.

**Test.** `TestAnEditErasesNoAppendWhateverItsSize`.

**Cost.** An older program does not raise the high half. The counts then differ all the same, so a truncation beside such an append yields to it.
