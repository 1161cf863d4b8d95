# A sync took a new mode for an edit

Date: 2027-01-10. Status: fixed.

**Found by** independent tests of synced folders and of local disks. A `chmod` pushed a colleague's edit aside, was left to a second run, or was never sent. A disk without modes changed them for everybody.

**Cause.** A mode was sent as a new upload, whose hash differs. Equal bytes recorded two different modes as agreed. Only Windows was known to lack modes.

**Fix.** A mode is set on the file that each side has. One that is left over asks for another round. The disk is tried for modes, on the record's own file.

**Test.** `TestAModeIsNotContents`, and `a-disk-without-modes-changes-none-for-others`.

**Cost.** None: a new mode no longer moves the file's bytes.
