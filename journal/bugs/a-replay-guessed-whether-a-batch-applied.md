# After a kill, write-back guessed whether its last batch had applied

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. The replay applied a `chmod` twice, or took its own removal for a conflict and dropped the changes after it.

**Cause.** It judged by what the paths held, and other machines had changed those since.

**Fix.** Each batch has a random tag in the log. The device's journal (version 9) has the last tag in the record that signs its update, and the outcome in the one that settles it.
A counter would not do: seals and refusals take one too, and a batch can be signed twice. The old guess remains only where the journal has no tag, as after an upgrade or a recovery.

**Cost.** One byte in each record of the journal, or up to 16 once write-back has been used.

**Tests.** `killed-writeback-applies-a-chmod-twice`, `killed-writeback-conflicts-with-its-own-removal`, `TestAnAppliedUpdateIsKnownAsSuchWhateverBecomesOfItsPaths`.
