# A reader of a shared log got half a record

**How it showed.** Alice appended to a log, Bob did too, and Alice read it to the end through a descriptor with `O_RDWR`, or a bind mount. She got a part of Bob's record, and none of her own.
A tester of the mount's fixes found it.

**Cause.** Since [a read saves appends first](a-reader-got-appends-that-moved.md), the file can grow during the read. The kernel ended the read at the size that it had before.

**Fix.** Before a read that goes past its size, the kernel asks for a newer one. The mount now saves the appends then, and lets the kernel keep no size that counts unsaved ones.
If another append comes between that question and the read, the read can still be short, and the next one goes on from there.

**Test.** `TestAReadThatSavesAppendsEndsAtTheNewEnd`.

**Cost.** A seek to the end through such a descriptor saves appends too. While there are unsaved ones, each `fstat` is a request to the mount.
