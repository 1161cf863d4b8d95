# `get` followed a colleague's symlink

Date: 2027-01-05. Status: current.

**How it showed.** Bob made `/builds/latest` a symlink to `../.ssh`, and Alice's `get -r /builds/latest latest` fetched it. He
then made it a directory, and the same command wrote `~/.ssh/authorized_keys`.
A reviewer of the defences against hostile users found this bug at commit 17496af.

**The cause.** Writes were confined to the folder that LOCAL leads to, but LOCAL itself was followed, though an earlier `get`
could have made it.

**The fix.** `get` follows no symlink at the end of LOCAL unless a slash comes after it. Slash or not, it follows none in the part
of LOCAL that repeats the end of PATH, since that is where a `get -r` of a directory further up puts a colleague's links.
That [was not enough](fetched-symlinks-were-still-followed.md).

**The test.** `TestGetFollowsNoSymlinkThatItMayHaveFetched`, and the scenario `get-r-writes-outside-its-folder`.

**The cost.** `get -r /www /var/www` is refused if `/var/www` is the user's own symlink. The message says to name the folder that
it leads to.
