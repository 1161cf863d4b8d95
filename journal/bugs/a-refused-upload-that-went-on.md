# A test counted on a refused upload having ended

**How it showed.** On a busy machine, `TestWhenS3IsDownSavesFailClearlyAndNothingIsLost` now and then found some of its refused blocks in the store.
That test found this bug; who ran it was not recorded.

**Cause.** The test was wrong. `bulk.Client.Put` returns at the first owner's refusal while its calls to the others go on, and one of those can succeed once the test has brought
the store back. Nothing promises that a refused upload stores no block.

**Fix.** The test now waits for those calls to end before the store returns, and demands the same as before.
