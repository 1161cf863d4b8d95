# `compare` gave up while the servers were answering

Date: 2027-01-06. Status: [fixed](../a-timeout-counts-only-the-servers.md) since. The checker of the promises found it.

**How it showed.** In the shared recorder's profile `crowd` (seed 3050755, at e1a6f26, on an overloaded machine), one of 30 comparisons of honest notes said "unproven". All five nodes were ready, and had had no fault for three minutes.
One user had just made 10,400 epochs alone, which the next device had to replay. No log says that it was replaying, but a device that was as far behind, on a copy of those disks, was told the same by the program of 9962793.
This breaks promise 80. Nothing is lost, no alarm is raised, and no fork is called consistent.

**The cause.** If two notes alone prove nothing, `compare` asks the servers, and the device may have to catch up first. The command allows two seconds for all of that (`briefTry` in `internal/cli/notes.go`),
even while the servers are answering, and a longer `--timeout` does not help.

**What to do.** Run a command that reads, such as `cat`, which waits while the device catches up. Then compare again.
Repeating `compare` alone may never help, since a reply that it cut off is fetched anew: on the scenario's link, six in a row said "unproven".

**The test.** The scenario `compare-gives-up-while-servers-answer` is expected to fail. A device that accepts no vouches must replay over 600 kB on a link of 1 Mbit/s, which carries about 260 kB before the command gives up.
Its control reads a file over the same link, after which the same note is consistent. The scenario passes with a program whose `briefTry` is a minute, which confirms the cause. That is no fix, as notes must not wait so long for silent servers.
