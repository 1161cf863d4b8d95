# `restore` changed the inode number of a file that it rewrote in place

**How it showed.** A file that a mount had made was restored while a program had it open. It was still the same file, but `stat` gave another number.
Reviewers of the mount and of the client found this bug at commit 17496af.

**Cause.** Such a file has its number in an extended attribute, and `restore` replaced all of those.

**Fix.** An entry that stays in place keeps the number that it has. If a number changes in another way, as when a program replaces the attributes,
a mount that has the file open still treats it as one file (`renumber`).

**Tests.** The scenario `restore-changes-an-inode-number`, and `TestAnOpenFileStaysOneWhenItsInodeNumberChanges`.

**Cost.** None.
