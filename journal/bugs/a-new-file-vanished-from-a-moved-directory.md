# An open new file vanished when another machine moved its directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. At the new path the file was not listed, and `O_EXCL` for its name succeeded.

**Cause.** A directory with a new parent gets a second node. Nodes share their new files only at one path, since colluding users can forge an ID, and nothing had moved the first.

**Fix.** Before a lookup, a listing or a removal, nodes of the same ID that have new files are followed to their proved paths.

**Test.** `own-new-file-vanishes-when-its-directory-moves`.
