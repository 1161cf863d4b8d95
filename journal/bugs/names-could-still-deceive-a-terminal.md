# Names could still deceive a terminal

Date: 2027-01-05. Status: current.

**How it showed.** [The fuzzer](fuzzing-the-commands.md) had `ls` print a name with a right-to-left override, which reverses the rest of the line, and one with Unicode's line separator.
The lone byte 0x9b went out too, which begins an order to a terminal that reads Latin-1. And a tab in a name gave a line of `watch` a false second path.
The fuzzer of the commands found this bug.

**The cause.** Only control characters in valid UTF-8 were escaped, and never a tab.

**The fix.** Those characters and bytes are escaped too. `watch`, whose fields are parted by tabs, quotes a name that has one.

**The tests.** The first seed of `FuzzCommandsOnAHostileWritersEntries` in `client`, and `TestANameAddsNoFieldToAWatchersLine` in `cli`.

**The cost.** An honest name with a mark of direction is printed in quotes.
