# A new file ignored what other machines did before its first save

**How it showed.** A daemon had created a log and written nothing. Another machine's closed append to that name was invisible, and `rm` succeeded
and left the file. And if another machine renamed the directory of a new file, `close` failed with `ENOENT`, or saved the file in a new directory of the old name.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** A lookup found a new file without asking the servers, and its first save went by path alone.

**Fix.** A lookup of a new file asks whether its name has been taken or its directory moved, and then joins the other file or follows the directory.
`Create` notes the directory's ID, the first save checks it in the same update, and a search finds the directory if the check fails.

**Tests.** The scenarios `open-new-file-hides-saved-one` and `new-file-in-moved-directory-is-lost`, and `TestANewFileFollowsOnlyTheDirectoryInWhichItWasMade`.

**Cost.** Without a lease, creating a file takes one more read, and looking up a file that is not saved yet takes two.
