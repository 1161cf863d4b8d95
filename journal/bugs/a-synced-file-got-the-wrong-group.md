# A synced file got the group of the folder's top

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of local disks. A file of mode 640 could be read by the wider group, and not by that of its own folder.

**Cause.** Files are made in the corner, and a rename keeps the group and the ACL.

**Fix.** For a directory that hands on other rights than the corner, files are made in a directory that was made there and then moved into the corner. Setting the group afterwards would fail for a user who is not in it, and would miss ACLs.

**Test.** `a-synced-file-gets-its-folders-group`. macOS and Windows always take this way, and it has not been run there.

**Cost.** One more rename for each such file.
