# A descriptor went on showing a deferred save that was refused

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. After `fsync` had reported the loss, a second one succeeded, and reads gave the refused bytes.

**Cause.** The node took a deferred save for made, and nothing took that back.

**Fix.** The `fsync` that reports the loss moves the node to the saved version. For a file that was never created, each `fsync` fails.
A first try waited until the kernel had the smaller size, and hung: `fsync` holds the inode's lock.

**Test.** `descriptor-shows-a-refused-deferred-save`.
