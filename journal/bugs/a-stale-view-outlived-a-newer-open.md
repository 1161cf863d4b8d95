# Under `--stale`, a later write showed before an earlier one

**How it showed.** Bob saved `data`, and then `flag`. Alice read the new flag through `/dev/stdin`, and then the old data by its path. A tester of the clients found it.

**Cause.** [An open with no lookup](a-bind-mounted-file-was-stale-for-ever.md) moves its file to the newest version with a fresh read. Unlike a lock, it did not end the stale view.

**Fix.** Whatever moves a file to its newest version ends the view.

**Test.** `TestAStaleViewEndsWhenAnOpenWithNoLookupShowsALaterWrite`.

**Cost.** Under `--stale`, the call after such an open takes a new view.
