# A save reused a damaged block

**How it showed.** The only copy of a block had rotted, on a single node or in S3. Its owner saved the file again from a good local copy. The save was acknowledged, and the file could not be read.
And `put -r` passed over a file whose blocks the servers had lost, as unchanged.
Reviewers of the servers' storage and of the commands found this bug at commit 17496af, and a reviewer of the fix found another case.

**Cause.** A client does not send a block that the servers have, and they judged that by their index or by the object's name. `put -r` compared only hashes, and asked the servers nothing.

**Fix.** An uploader now asks with a call of its own (`KindCheck`). Where the cluster keeps one copy, the node reads that and checks its hash before it says yes. The block that is then sent replaces the bad one.
`put -r` asks the same about every block of a file before it calls that file unchanged (`File.Stored`).

**Tests.** `TestSavingAFileAgainMendsItsDamagedObject`, and the scenarios `saving-again-over-a-rotten-block-is-acknowledged-and-unreadable`, `put-r-does-not-mend-a-damaged-file` and `put-r-passes-over-a-small-lost-file`.
`TestAnUnchangedTreeIsNotSent` had to change. Its budget grew by the 62 bytes that it takes to ask about each file, and by nothing else. It now also demands that not one byte of an update is sent,
and its files are so small that their contents can only travel in one.

**Cost.** On a single node or with S3, the servers read each block that an upload reuses, and all that `put -r` asks about. `put -r` makes one more call for each unchanged file, or each 16 blocks:
for 500 files of 2 KB it sends 32 KB where it sent about 1 KB.
Older nodes do not know the call, so upgrade nodes before clients. A copy, a restore or an edit that keeps blocks without having their bytes is still as readable as the old version was.
