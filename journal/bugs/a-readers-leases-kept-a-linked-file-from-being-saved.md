# A reader's leases kept a linked file from being saved

**How it showed.** A file had names in four directories. A user who could only read moved a lease from one to the next each second, and a `put` of the file timed out.
A reviewer of the defences against hostile users found this bug at commit 17496af.

**The cause.** Nodes grant no lease where a waiting update writes. Of a linked file's further names, they noted only those at which the update had met a lease.

**The fix.** When an update in the log has met a lease, every node notes all of the names that it would rewrite.

**The test.** `TestNoLeaseIsGrantedAtAnyNameOfAFileWhoseSaveWaits` in `front`.

**The cost.** Each node works through such an update once more, if it changes a linked file.
