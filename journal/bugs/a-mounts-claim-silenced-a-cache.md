# A mount's claim silenced a cache

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `cache serve` hosted a `cat` with a slow reader. A mount asked for the home and gave up, and the cache answered nothing until the `cat` had ended.

**Cause.** [For a claim](a-watch-keeps-its-home-from-being-mounted.md), the command stopped its own work first, and then waited for its guests.

**Fix.** It gives way only while all of its guests can move with it. If another has come by the time its work has stopped, it goes on where it is.

**Cost.** A mount needs a moment in which no such command runs, within its `--timeout`.

**Test.** `a-mount-that-gives-up-leaves-the-cache-hanging`, which was seen to fail without the fix.
