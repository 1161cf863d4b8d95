# A stream replaced a file that was named as a directory, and `get` did not sync

Date: 2027-01-05. Status: current.

**How it showed.** `put - /reports/$name` with an empty `$name` replaced the file `/reports`, or made one. And `get` gave a file
its name before its bytes were on the disk, so a loss of power could leave an empty file in place of a good one.
Reviewers of the commands and of the client found these bugs at commit 17496af.

**The cause.** The slash was dropped before `put` looked at it. `get` never called `fsync`.

**The fix.** A stream is refused if PATH ends in `/` or `/.`, and `put` and `mv` take both for a directory. `get` syncs each file
before it renames it.

**The test.** The scenarios `put-of-a-stream-to-a-directory-makes-a-file` and `get-renames-before-it-syncs`.

**The cost.** One `fsync` for each file that is fetched. `get -r` makes up to 64 at once.
