# Checking the mount's changed tests

Date: 2027-01-10.

An independent test of the mount's fixes read every test that they changed. None was deleted, and none asks less.

- `writeback-fsync-fails-for-saved-append` opens its log only to append, since no append is deferred beside a reader any more. That was judged justified, but narrower. `writeback-descriptor-shows-a-write-that-was-lost` now has the case of a descriptor with cached pages.
- The recorder asks more. A loss that nobody ever hears of still excuses that mount's removals to the end of the run, as the mount does fail them.
- `truncate-with-no-lookup-mixes-no-versions` had two earlier changes that nobody had checked. d00ecf05 was justified: the mount cannot tell whether a store came before another machine's save, so the truncation must fail. 8e1a68b3 was a weakening to fit a defect, since it accepted a copy with one store of eight. The scenario now demands them all, and [the defect is fixed](../bugs/a-kept-copy-lacked-mapped-stores.md).

It also found four bugs in the fixes: [a wedged queue](../bugs/appends-to-a-rotated-log-wedged-the-queue.md), [a listing that missed a file](../bugs/a-large-listing-missed-a-file-that-was-closed.md), and two in the kept copy. About 620 random conflicts gave the same contents and errors as with 250a4590, and 240 cases of a lost lease had no loss. It did not try quotas, very slow links, or the hand-over of locks.
