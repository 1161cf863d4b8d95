# A restore wrote to its backup

**How it showed.** Of three nodes that restored from one backup at once, as the guide has them do, two failed with "resource temporarily unavailable". A backup on a read-only medium could not be
restored at all. And one whose ledger had lost its files restored as an empty file system, with no error.
A reviewer of the servers' storage suspected this bug, and a [reviewer of the fixes for storage](../reviews/reviewing-storage.md) reproduced it.

**Cause.** A restore opened the backup as a backup job does: with an exclusive lock, and for writing. Opening a folder with no ledger in it founds one.

**Fix.** A restore reads the blocks under a shared lock (`backup/readonly.go`), and opens a copy of the ledger. It refuses a ledger that holds only the genesis.

**Tests.** The scenario `restore-needs-to-write-to-the-backup`, and `TestABackupWhoseLedgerIsGoneDoesNotRestoreAsAnEmptyFileSystem`.

**Cost.** While it is being restored, a node needs room for the ledger twice.
