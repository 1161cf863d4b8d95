# The second creator of a file saw its inode number change

Date: 2027-01-09. Status: fixed in part, and still open.

**Found by** an independent test of the mount. Two machines opened one new SQLite database, and the later one's connection was read-only for good.

**Cause.** A new file that joins another machine's took that one's number. SQLite takes that for a database that has been moved.

**Fix.** It keeps the number that its programs have seen, for as long as the kernel knows the inode.

**Cost.** Until then the two machines show different numbers for that file: `two-creators-of-a-file-see-different-inode-numbers`, which is expected to fail.

**An attempt** gave the file the other's number at its last close. Both machines then agreed, but the second creator saw its number change between two calls of `stat`. Programs compare numbers on one machine far more than between two, so it was undone.
Saving a file as it is created was not built. It would break the promise that creating, writing and closing is one update, before which other machines see no file.

**Test.** `sqlite-is-read-only-if-another-machine-creates-it-too`, which was seen to fail without the fix.
