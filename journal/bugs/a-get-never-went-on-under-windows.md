# An interrupted `get` never went on under Windows

Date: 2027-01-10. Status: fixed.

**Found by** an independent reading of the code for other systems. Each interruption left one more partial file.

**Cause.** A partial file was taken up only if it had one name and a narrow mode. On Windows a listing gives neither.

**Fix.** There the open file is asked for its number of names, and its ACL must admit no other account.

**Test.** `internal/lab/wine.sh`, which is run by hand.

**Cost.** None. In a folder that other accounts may read, a `get` still begins again.
