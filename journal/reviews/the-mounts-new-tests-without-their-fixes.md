# The mount's new tests, without their fixes

Date: 2027-01-09. Status: current.

Several Go tests of the mount from between 764f3a32 and 939509c1 had never been seen to fail. Each that is not marked as an open bug was now run with its fix taken out, or with the fault put in that it guards against. **All failed.**

| test | what was changed |
| --- | --- |
| `TestALookupThatDoesNotFollowThatOfTheOldNameIsNoRenames` | any earlier lookup counts |
| `TestAnUnrelatedWorkersWritesUnderALostLockAreNotSaved` | no lock fences the mount |
| `TestAnEditThatOutlivesALockUndoesNothingOfTheNextHolders` | no edit is late |
| `TestALogStillGrowsForSendfileAfterAQuietSpell` | the watch ends at its longest pause |
| `TestAQuietLogGrowsSoonForSendfile` | that pause is 8 s |
| `TestALookBesideALargerSizeFailsNoEdit` | a look moves a draft with a truncation |
| `TestTheLogOfDeferredChangesIsEncrypted`, `TestADraftOnTheHomesDiskIsEncrypted` | the cipher copies |
| `TestAWaiterShowsItselfUntilItHasTheLock` | no waiter shows itself |
| `TestAMountHoldsBackForAWaiterButNotForEver` | no mount holds back |

Three small fixes had come with no test. Each has one now, which failed without it.

| fix | test |
| --- | --- |
| c7b3363e | `TestAWriteThatWasOnItsWayWhenALostLockEndedIsLate` |
| b8827103, for waiters' mirrors | `TestAWaiterForAFileLeavesItsEndFreeToLock` |
| dd034189 | `TestTheCallOfARingsWorkerIsNotKnown` |

`TestContentsAgainstAModel` skipped reads of its table beside an unsaved edit. Each read must now be one saved version, with at most that machine's edits and a larger size on top. The test failed when such reads had four bytes cleared.
It still lets that version be old, which is [an open bug](../bugs/unsaved-rewrite-hides-anothers-append.md).
At fefaaa4e it held for the 1,000 seeds from 30000.
