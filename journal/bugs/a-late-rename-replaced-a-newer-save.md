# A late rename replaced a newer save

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. An unanswered `mv` was sent by a command long afterwards, and removed a colleague's save.

**Cause.** Stale removals were withdrawn, but a rename did not count as one.

**Fix.** It does, unless its update has a condition on the target.

**Test.** `late-mv-replaces-a-newer-save`.
