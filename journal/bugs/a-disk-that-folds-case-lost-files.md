# Files were lost on a disk that folds case

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of clients, on exFAT. `get --delete` emptied an excluded `data` when a colleague saved `Data`. A first sync deleted one of `Makefile` and `makefile` for everybody.

**Cause.** `get` held its patterns against the saved spelling alone. Where a disk cannot rename without replacing, two goroutines both found their names free.

**Fix.** `get` goes by the name that the folder lists too, and leaves out an entry that would meet an excluded one. Such renames take turns.

**Test.** `get-deletes-excluded-files-on-a-disk-that-folds-case` and `sync-deletes-one-of-two-names-that-its-disk-folds`.

**Cost.** With patterns or `--delete`, `get` lists each folder once more.
