# `rekey` finished a private directory without giving it new tags

2027-01-10

**How it showed.** An independent test of private directories interrupted `rule set --readers`, and ran `rekey` as the manual says. A newcomer then confirmed her guess of a new name there.
It also saw that a repeated `rule set` gave no new tags if the readers came in another order.

**The cause.** Each command kept its own list of the zones that it had changed, and only that list got new tags.

**The fix.** The policy says which zones need new tags, so a command now names only the directories to look under. `rekey` looks under the root. Finishing a break gives new tags to the zone around the directory too.
The command waits for outdated keys once, and not once for each zone.

**The test.** `TestRekeyGivesNewTagsToADirectoryWhosePrivatisationWasInterrupted` in `client`.

**The cost.** `rekey` lists the names of every zone but the root's, and takes two seconds longer if there is any.
