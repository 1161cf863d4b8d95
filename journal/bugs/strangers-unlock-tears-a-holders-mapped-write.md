# A stranger's unlock tore a holder's mapped write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for late pages](a-later-holder-adopted-a-late-page.md). A holder's record was mixed with the previous holder's, or failed with `EIO`.

**Cause.** The unlock kept only the bytes that differed from the mapping's old version. And it made the page late for saves from before the holder's own lock.

**Fix.** That change was undone.

**Test.** `strangers-unlock-tears-a-holders-mapped-write`, which its finder saw fail without the fix.
