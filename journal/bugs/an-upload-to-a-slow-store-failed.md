# An upload to a slow S3 store failed after ten seconds

Date: 2027-01-10. Status: fixed.

**How it showed.** CI's tests with Ceph failed now and then. That was first blamed on Ceph falling silent, which was a wrong guess: the store was taking blocks all the time.

**The cause.** The limit bounded the whole upload. Many small blocks go a few at a time, so a slow store needed longer.

**The fix.** Each block that the store takes renews the limit (`blocks/serve.go`).

**The test.** `TestAnUploadGoesOnWhileASlowStoreTakesItsBlocks`.

**The cost.** A call can hold its part of the node's intake for longer.
