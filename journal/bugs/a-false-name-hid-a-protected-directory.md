# A false name hid a protected directory, and a file borrowed its inode number

Date: 2027-01-05. Status: current.

## How it showed

`get -r /` succeeded without a protected directory, and `mount --stale` said that a file in it did not exist. On a mount, `cmp` called an
outsider's file equal to a protected one, and `cp -a` put his bytes in the copy.
Reviewers of the defences against hostile servers and users found these bugs at commit 17496af.

## The cause

A directory's own entry belongs to its parent, so colluding users can give it a name that does not decrypt, and listings left such entries out.
A mount took the inode number from an attribute that any writer can set.

## The fix

A listing or a diff fails as tampering if a protected directory, or one on the way to it, has a false name. `rule set` refuses to protect such a
path. A user who swaps the directory between that check and the amendment makes its parent's listing fail until the rule is removed.

Each protected directory has its own range of inode numbers, and no entry outside it is given one from there.

## The tests

`TestAFalseNameDoesNotHideAProtectedDirectory`, `TestADirectoryWithAFalseNameCannotBeProtected` and `TestNoOutsidersFileHasAProtectedFilesInodeNumber`.

## What it costs

A diff from above reads each ancestor of each protected directory. The inode numbers of protected files change once, with this version, and again
if the protection is removed.
