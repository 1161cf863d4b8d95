# Symlinks that `get` had fetched were still followed

Date: 2027-01-05. Status: current.

**How it showed.** Bob stored a symlink to `../.ssh`, and Alice fetched it. Her `put out/docs/id /x` or `put -r out/docs /x` then
published her key. Her `get` wrote into `~/.ssh` whenever LOCAL did not spell the end of PATH, as with `out/docs/.` or `current/`.
And if the link at the end of LOCAL led to a pipe or a device, `get` took it for a stream and wrote Bob's bytes there.
A [reviewer of the fixes for commands](../reviews/reviewing-commands.md) found this bug.

**The cause.** [The first fix](get-followed-a-colleagues-symlink.md) guessed from the spelling of a path which links an earlier `get`
had made. Nothing on a disk tells those from the user's own.

**The fix.** Before a fetched symlink gets its name, the home records a hash of its target and its time in `fetched-links`. At first it left
out those that lead only further down, which [was a mistake](a-downward-symlink-was-followed.md). `put`, `get` and the commands that
read a local file resolve their path one name at a time, and refuse to pass through a recorded link. The guess stays, for links that
an earlier version or another home has fetched.

**The test.** The scenarios `get-writes-through-a-fetched-symlink` and `put-reads-through-a-fetched-symlink`.

**The cost.** Two calls of `fsync`, and 33 bytes in the home for good, for each new link. The user must name the place
that such a link leads to. Other programs follow it as they do any symlink.
