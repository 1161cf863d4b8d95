# A synced write under a range lock landed at the file's end

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for appends by flag](anothers-append-lands-inside-one-writev.md). The second of two `pwrite`s left zeros at its offset.

**Cause.** The file was longer than the first write's end, which was taken for proof that this had moved. Another machine had only filled a later range.

**Fix.** That change was undone.

**Test.** `synced-write-under-a-range-lock-lands-at-the-files-end`, which its finder saw fail without the fix.
