# A mapping of the size that stat gave got SIGBUS

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [an attempt for `stat`](stat-missed-an-append-beside-an-unsaved-write.md).

**Cause.** The writer's own descriptor kept the smaller size.

**Fix.** That change was undone.

**Test.** `mapping-of-the-size-that-stat-gave-gets-sigbus`, which its finder saw fail at 6abfa792.
