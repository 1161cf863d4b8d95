# A finished restore counted as interrupted after a power cut

**How it showed.** An independent test cut the power just after `node restore` had exited with 0. The node then refused to start.

**Cause.** The restore's scratch ledger, which marks a folder as unfinished, was removed after the last sync.

**Fix.** The folder is synced after that, and made durably. The same test's reading of the code found two more: a backup now syncs the removal of its former ledger, and a compaction that of its pack, which could otherwise come back with expired contents.

**Tests.** The scenario `finished-restore-counts-as-interrupted-after-a-power-cut`, and `TestNoCrashBringsBackACompactedPack`.

**Cost.** One sync of a folder for each pack that is compacted.
