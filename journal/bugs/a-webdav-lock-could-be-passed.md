# A WebDAV lock could be passed

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. A client with no token replaced a locked file: by an upload that had begun before the lock, through a symlink, with the token of the directory, or by deleting, moving or replacing the directory. Both clients were told of success.

**The cause.** Locks were kept by URL, and looked at once, before the upload.

**The fix.** They are kept by resolved path, and [judged at the save](../judging-a-request-at-its-save.md).

**The test.** `TestALockHoldsAgainstEveryWayToItsFile`, `TestAnUploadMeetsTheLocksOfItsEnd`, `TestADirectorysTokenOpensNoLockedFile`, `TestHoldersSeeNoStrangersChange`, and the recorder's profile `gateways`.

Two older tests now expect 204 in place of 201 for a `PUT` that replaces a file. An independent test agreed that they ask no less.

**The cost.** While any lock is held, a `PUT` looks its path up once more.
