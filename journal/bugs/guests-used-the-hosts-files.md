# A guest's command used its host's files, and ended with it in silence

Date: 2027-01-05. Status: current.

**How it showed.** A container shared a home that a `watch` held outside. Its `put result` saved the outside file of that path,
and its `get` wrote outside, both with exit 0. The host's umask was used too. And `audit --follow` and `watch` exited 0 when their
host stopped.
A reviewer of the commands found these bugs at commit 17496af.

**The cause.** The holder of a home runs other processes' commands, and was told only their working directory. It ended its guests
as a signal does, which is their ordinary end.

**The fix.** A guest sends its user, root, mount namespace and umask. If any of the first three is not the host's, a local path is
refused in words; standard input and output still work. A command that runs until it is signalled says that its host has stopped,
and exits 1.

**The test.** The scenarios `guest-uses-the-hosts-local-files` and `guest-audit-ends-silently`, and
`TestAGuestsFoldersFollowItsOwnUmask`.

**The cost.** While a service with a mount namespace of its own holds a home, `put` and `get` of local paths fail on that home. A
host that is newer than its guest refuses them too.
