# `Overwrite: f` replaced the destination

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the gateway found it. A `COPY` with `f` or `false` emptied a whole directory.

**The cause.** Package webdav takes all but `F` for yes.

**The fix.** One function reads the headers that are yes or no, in any case, and gives 400 for other values. A `PUT` with a `Content-Encoding`, whose packed bytes used to be saved as the file, gets 415.

**The test.** `TestAHeaderThatIsNotUnderstoodChangesNothing`.

**The cost.** None.
