# A mapping of an older version undid another descriptor's write

**How it showed.** A file was mapped, another machine saved a new version, and a second descriptor on the first mount wrote to that and synced.
A few other bytes had been changed through the mapping. Their page then replaced the confirmed write.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The kernel hands over whole pages, and the mount laid them over the newer version.

**Fix.** Before an open version follows a save by its own mount, its pages are collected, and only the bytes in which they differ from that version are kept (`collectPages`, `writeDifferences`).

**Test.** `TestAMappingOfAnOlderVersionUndoesNoOtherDescriptorsWrite` in `internal/access/mount`.

**Cost.** Before a mapped file follows a save, its dirty pages are compared with the older version.

**What remains.** A page that is read again and changed in the instant between the collection and the move is still saved whole. We have not reproduced that.

**A second way in.** A page that was dirtied again while its file caught up still reached the mount whole, and undid the write. A program that kept writing to its mapping showed that in one run of ten.
The mount now remembers the older version until the kernel has dropped those pages, and takes from them only the bytes that differ from it. `TestAPageThatIsDirtiedWhileItsFileCatchesUpUndoesNoWrite` forces that order.
At first that also went for pages that had been read anew, so a mapping could not set a byte back to what the older version had. The mount now notes those reads
(`TestAPageThatIsReadWhileItsFileCatchesUpCanSetAByteBack`).
