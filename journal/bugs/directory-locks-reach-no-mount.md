# A lock on a directory excludes no other machine

Date: 2027-01-09. Status: open.

**Found by** an independent test of the mount. 

**Why no fix is possible.** FUSE's operations for directories (`fuse_dir_operations`) have no `flock` or `lock`, so the kernel grants the lock itself and sends no request. The mount can neither
refuse nor delay it. `/proc/locks` shows it only after the call has returned. Locking at every `opendir` would let one `ls` shut out all others.

**Test.** `directory-lock-excludes-nobody-elsewhere`.
