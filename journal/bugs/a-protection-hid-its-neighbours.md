# A protection hid its neighbours

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of snapshots.

**How it showed.** After a directory became protected, `diff` and `restore` failed for every tree around it. If a directory above had got its own readers, all of that one's past was refused.

**Cause.** A diff failed as a whole on `ErrUnprotected`. And the verifier has no keys, so it could not tell which old tags were the protected directory's, and hid them all.

**Fix.** A diff reports the hidden directory as unreadable, and goes on. When the verifier would hide too much, the device asks the client for the path's old tags: it reads the names, which are checked against
their tags, and encrypts them with the old keys. That costs two reads, and only in this case. A job, or a device that lacks those keys, still hides all of the outer directory.

**Symlinks.** An old listing also failed as a whole if it had a symlink on the way to a directory that is protected now.
Leaving that symlink out with a warning was tried, and undone: `get -r --delete` then succeeded, and deleted its local copy (`get-at-drops-a-hidden-symlink-and-succeeds`).
Now a listing gives all other entries, and then fails. So do `ls`, a mounted snapshot, `restore` and `get -r`, which deletes nothing in that folder.

**Tests.** `TestAListingGoesOnPastAHiddenSymlink`, `TestCommandsGoOnPastAHiddenSymlink`, `TestADiffGoesOnPastWhatAProtectionHides`, `TestAProtectionUnderNewKeysHidesOnlyItsOwnPast`, and the scenarios `mounted-snapshot-hides-a-hidden-symlinks-neighbours`, `protecting-a-subdirectory-hides-its-neighbours-past` and `protecting-a-directory-blocks-restore-around-it`.
