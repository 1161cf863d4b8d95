# A quota does not bound the disks

Date: 2027-01-09. Status: open.

**Found by** a reading of the manual. A user can store far more than his quota: by understating a size, by rewriting a file, or by uploading without saving.

**Cause.** Apply counts the stated sizes of present files. It sees neither blocks nor expiry.

**Fixed: a file that was understated outside a quota, and then moved in.** While there is any quota, nodes now check the size of every save. So in such a file system each large file outside the quotas costs a request for its blocks' sizes too, which was not timed.
Files from before the first quota still count as stated. Nothing limited their writers then.

**Open: rewriting.** The manual promises that every version is kept for the period, that old versions do not count, and that whoever is at a limit can still save a file of no greater size. Together those allow any number of bytes, so no fix keeps all three.
A second limit, on the bytes that a user stores in a period, would be a new feature, and would refuse honest builds for up to a month. It was not built. Without it, a limit on unsaved uploads would stop nobody.

**Test.** `TestAFileCannotClaimToBeSmallerThanItsBlocks`. `TestAQuotaBoundsWhatAUserCanStore` is expected to fail.
