# A job blamed a copy of its home that did not exist

Date: 2027-01-10. Status: current.

**How it showed.** A job's `put` got no answer, and another job was then given its idle slot. The first job's next command said that
another copy of the home might have saved it, and that its outcome was unknown. An independent test of the core found this bug at commit 250a4590.

**The cause.** Another job in the slot was taken for a copy of the home, which may sign the same update again. A job with another key cannot.

**The fix.** If the history proves that another job's structure took the place, and the home was not found to be a copy, the command says that
the update was not saved. We did not sign it again from the journal: a disk that is rolled back or cloned keeps its identity, so each clone of a
runner's image would repeat the save.

**The test.** `TestAJobIsToldThatASaveWhichLostItsSlotWasNotSaved`, and the scenario `jobs-unanswered-save-is-dropped-once-another-job-has-its-slot`.

**The cost.** Such a save must be made again.
