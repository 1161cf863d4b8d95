# A transfer deleted before it had copied

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. With `--delete`, a file that was to take a directory's place was copied after all deletions, and could then fail.

**Cause.** It needed the name.

**Fix.** `get` and `put` both copy it with the other files, under a temporary name, and rename it last. One update for the whole exchange would need no such name, but a directory can hold more than an update can name.
An independent test of the fix found that a quota then needed room for both. So where it has none, `put` tries that one update, before any other deletion.
That test also found the mirror image: a file in a directory's way went at once. It is now moved aside. If any entry fails, it gets its name back from an empty directory, and else stays aside.
The first attempt emptied that directory for it, and a further test showed that this erased what others had saved there.

What has no room beside such a file waits for that one update too.

**Still open.** A quota needs room for both if the exchange has more changes than one update, 4,096: `put-cannot-exchange-a-large-directory`. That worked before, by deleting first, which is this very bug.
With no room for both, and more than one update, some state in between has lost old entries and lacks new ones, and a kill or a refusal leaves it so. `RemoveAll` is one change, but it has no condition on what is inside,
so it would erase what a colleague saves there meanwhile. The refusal is clear and loses nothing, as it is for any file that has moved under a full quota.

**Test.** `get-deletes-before-a-file-that-fails`, both `put-delete-cannot-replace-*` scenarios, both `*-removes-a-file-before-the-directory-in-its-place-is-filled`, both `failed-*` scenarios of transfers, `put-lists-files-as-saved-and-takes-them-back`, `put-deletes-a-directory-before-a-second-exchange-is-refused`, `TestAPutDeletesNothingIfADirectorysSuccessorIsRefused`.
