# A fetched symlink that led only downward was followed

Date: 2027-01-05. Status: current.

**How it showed.** Bob stored `readme`, a symlink to `.ssh/id`. Alice fetched his tree into a folder that had her own `.ssh`, and her `put readme /back` published her key.
Her `get` wrote into `.ssh` in the same way.
A [reviewer of the fixes for storage and commands](../reviews/reviewing-storage-and-commands-again.md) suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** [The record of fetched symlinks](fetched-symlinks-were-still-followed.md) left out those that lead only downward, as if all below them had been fetched too.

**The fix.** It records every fetched symlink.

**The tests.** The scenarios `put-reads-through-a-fetched-symlink` and `get-writes-through-a-fetched-symlink`. The second used to demand that such a link be followed, which was the bug.
`put-reads-through-a-very-deep-symlink` now makes its two harmless links Alice's own, or it would no longer get as far as the deep one.

**The cost.** `put` and `get` refuse a path through any fetched symlink, such as `latest/file`, and say to name the place itself. Each new one costs two calls of `fsync`.
Those that an earlier version fetched are recorded when they are fetched again.
