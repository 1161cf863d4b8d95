# A deferred `chmod` set a directory's time back

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. The mtime returned to what it was before another machine's new file.

**Cause.** The change was made again with all of the entry's old attributes.

**Fix.** It sets only the times that it had changed.

**Test.** `TestAChmodOfALostLeaseLeavesADirectorysTimes`.

**Cost.** None.
