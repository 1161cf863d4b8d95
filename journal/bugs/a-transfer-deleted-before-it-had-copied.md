# A transfer deleted before it had copied

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. With `--delete`, a file that was to take a directory's place was copied after all deletions, and could then fail.

**Cause.** It needed the name.

**Fix.** `get` and `put` both copy it with the other files, under a temporary name, and rename it last. One update for the whole exchange would need no such name, but a directory can hold more than an update can name.
An independent test of the fix found that a quota then needed room for both. So where it has none, `put` tries that one update, before any other deletion.
That test also found the mirror image: a file in a directory's way went at once. It is now moved aside. If any entry fails, it gets its name back from an empty directory, and else stays aside.
The first attempt emptied that directory for it, and a further test showed that this erased what others had saved there.

What has no room beside such a file waits for that one update too.

A directory with more entries than an update has changes, 4,096, goes in one `RemoveAll`. That has a new condition, on the directory's hash, so it erases nothing that a colleague saves there meanwhile.
`put-cannot-exchange-a-large-directory` was seen to fail without it, and `TestARemovalOnConditionOfATreeSparesLaterSaves` tests the condition. A lease in its place would not have held off the same home's mount.

**Still open.** The mirror image needs room for both, if over 4,096 new entries have none beside the file: `put-cannot-exchange-a-file-for-a-large-directory`.
Each new entry takes a change, so that takes two updates. The quota refuses the first unless it deletes the file, and the state in between has then lost the old entry and lacks new ones, which is this very bug.
The refusal is clear and loses nothing, as it is for any file that has moved under a full quota.

**Test.** `get-deletes-before-a-file-that-fails`, both `put-delete-cannot-replace-*` scenarios, both `*-removes-a-file-before-the-directory-in-its-place-is-filled`, both `failed-*` scenarios of transfers, `put-lists-files-as-saved-and-takes-them-back`, `put-deletes-a-directory-before-a-second-exchange-is-refused`, `TestAPutDeletesNothingIfADirectorysSuccessorIsRefused`.
