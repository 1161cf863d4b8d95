# A sync missed a write through a mapping

Date: 2027-01-10. Status: fixed on the disks of Linux, but for tmpfs.

**Found by** a review of the manual's limits. The write was sent only with the file's next edit.

**Cause.** Linux dates a write to a mapped page only if the page is clean, and it stays dirty for about 30 s.

**Fix.** A sync has the disk begin on a file's dirty pages before it reads the file. Each later write then moves its time. tmpfs never cleans a page, so it stays open there. Reading again each file that has a writer would narrow it, but miss a mapping that is made and ended between two runs.

**Test.** `TestAWriteThroughAMappingDuringARunIsSent`, on ext4 or XFS. `sync-misses-a-write-through-a-mapping-on-tmpfs` is expected to fail.

**Cost.** Two more calls for each file that is read.
