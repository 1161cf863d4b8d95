# Commands on one home deadlocked

Date: 2027-01-05. Status: current.

**How it showed.** `./build.sh | forkguard put - /log` hung for ever if the build itself ran `put -`. So did a loop over `cat`
that ran `put -`, and one over a `user list` that was longer than a pipe holds.
A reviewer of the commands found this bug at commit 17496af.

**The cause.** A short-lived host turned away every guest that streams its input, even once that input had ended. And commands
that take no guests wrote their output while they held the home.

**The fix.** A command whose input has all been drained to its spool cannot wait for anybody, so any host takes it. A command that
takes no guests keeps its output in memory, and prints it once it has given up the home.

**The test.** The scenarios `put-from-stdin-deadlocks` and `long-list-piped-into-a-loop-deadlocks`.

**The cost.** Such commands print their data after their messages. [Two more cases](two-more-deadlocks-on-one-home.md) were found later.
