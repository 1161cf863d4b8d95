# A stranger's unlock made one mapped byte undo its page

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [an attempt for late pages](a-later-holder-adopted-a-late-page.md).

**Cause.** The unlock put the whole page into a draft, which a later lock laid over another machine's edit.

**Fix.** That change was undone.

**Test.** `strangers-unlock-makes-a-mapped-byte-undo-its-page`, which its finder saw fail at 6abfa792.
