# A purge raced with saves

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of purging, and by an earlier review.

**How it showed.** An append that began after a purge, and had the purged version as its first block, was confirmed and could not be read. A version that was restored between a purge's last check and its amendment was erased.

**Cause.** Apply sees only a file's root, and nodes asked only whether the other blocks were still stored. And the amendment rested on a check, with no condition.

**Fix.** One amendment bars the roots, the check runs, and the very next amendment erases them. Apply refuses a barred root. Nodes void an update with a barred or purged block at any depth.
A bar lasts only until the next amendment, so the chain of amendments itself proves that it stood throughout. If another comes between, the purge bars again. An interrupted purge lifts its bar, and that of a killed one lasts until any amendment.
At first such a bar stopped each restore around its file, as an independent test of the fix found (`interrupted-purge-stops-every-restore-around-it`, `TestRestoreGoesOnPastABarredVersion`).

An update whose blocks were checked before the bar must not apply after it. Raising collection's fence would do that, but would fail unrelated large saves. The bar raises the policy's `KeyVersion`
instead, so devices make such updates again by themselves.

**Cost.** Version 7 of apply, and two amendments for each purge. As with a new key, leases end, saves under way take another round trip, and the unanswered update of a killed command is not saved.

**Tests.** `append-after-a-purge-is-confirmed-and-lost`, `TestAPurgeSparesAVersionThatReturnsAfterItsLastCheck`, `TestNoSaveTakesInABlockThatIsBeingPurged`, `TestOfASaveAndAPurgeThatRaceOneFails`, `TestABarLastsUntilTheNextAmendment`.
