# Saving again destroyed versions

Date: 2027-01-05. Status: current.

**How it showed.** `recover --save-again` exited 0 after it had (1) deleted a device's newest version, when two restores came one
after the other; (2) repeated the removal of a "copy, then delete" whose copy had timed out or had left the record; (3) deleted
what was written through a hard link; or (4) replaced a colleague's files that only a newer backup held. (5) A second recovery
also no longer warned that the record was short.
Reviewers of the commands and of the client found these bugs at commit 17496af.

**The cause.** (1) Older saves were listed after newer ones. (2, 5) The record did not know where it had gaps, and rewriting it
erased the only sign of an overflow. (3) The copy beside a linked file counted as an ordinary version of that one name. (4) The
device trusted its version vector, though the colleague had used the same counters on both histories.

**The fix.** (1) Each save records its generation, and the list is kept in the order in which the saves were made. A change never
supersedes a version that an earlier recovery had cut off. (2, 5) The record holds gaps: for an update whose caller was told that
it may still apply, a failed write, a damaged record, an overflow, and a run that did not end in good order, which a marker file
shows. After a gap that may hide a cut-off save, nothing is removed, renamed or replaced without a copy. (3) A version that stands
for a write through a link is neither removed nor renamed over. (4) If the device's history has a generation that the chosen one
lacks, only versions at a head that both are proved to hold count as seen. Two copies of a colleague's home on the two sides of a
fork can still use one counter twice. Only the change time then guards her file.

**The test.** `TestSavingAgainDestroysNothingAfterAGapInTheRecord` (which replaces a scenario that took over a minute to fill the
record), `TestSavingAgainRemovesNoVersionThatAnEarlierRecoveryHadCutOff`, the cases with links in
`TestSavingAgainLosesNobodysWork`, and the scenarios `save-again-*` and `second-recovery-hides-forgotten-saves`.

**The cost.** A process that saves makes three or four more calls of `fsync` in its life. After a gap, removals and renames must
be redone by hand. The record and the list have more fields, and those of earlier versions are still read.
