# An old program that was started once lost large files

**How it showed.** An independent test of the operator's tools cut the power of an upgraded cluster, and started `2f4f95cf` on it by mistake. That refused the ledger. But the large files that had been saved last were then lost on every node.

**Cause.** Segmented blocks have names of a new kind, in packs of the old format. The old program opens its packs before its ledger. It scanned those that had no table, took the new records for damage, and wrote tables without them.

**Fix** (`blocks/pack/lock.go`). The first thing that any earlier program does to a store is to lock its file `lock`. That is now a folder, so they stop there. The lock is a file inside, whose name has the store's version, and a later version is refused in the same way.
A new name for the packs would not have done: the old program passes over names that it does not know, and would have served without those blocks had its ledger opened.

A table that the old program has already written is mended too. New tables have another checksum. One with the former is believed only once the start of each gap in it has been read, and is then renewed.

**Tests.** `TestAnOlderProgramCannotOpenAStoreThatThisOneHasOpened`, `TestATableThatAnOlderProgramWroteHidesNoSegmentedBlock`, and the scenario `old-program-started-after-a-crash-loses-large-files`.

**Cost.** `250a4590` is kept out too, so the way back to it is a backup. Its message is only that `lock` is a directory. The first start reads 12 bytes for each run of wiped records.
