# A sync dropped late writes to a file that it had replaced

Date: 2027-01-10. Status: fixed.

**Found by** independent tests of synced folders and of containers, and a reading of the manual. The writes were lost if the old file once had the new bytes, if it was mapped on an overlay, or after a week.

**Cause.** The file was deleted on a guess in each case: equal bytes were taken for the fetched copy, a lease on an overlay does not see mappings, and a timer overruled a writer that was known.

**Fix.** Only the inode that was fetched counts as the fetched copy. A file that is open for writing is kept with no limit. Where Linux cannot say, as on an overlay, it is kept for a week.

**Test.** `TestAFileThatIsOpenForWritingStaysInTheCorner`, and `sync-keeps-a-mapped-files-late-writes-in-a-container`.

**Cost.** On an overlay or NFS, replaced files take room for a week. macOS does not say whether a file is open, and still keeps it for an hour.
