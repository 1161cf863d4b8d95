# `log` and `audit` called honest servers tampering

2027-01-05

## After a rename

**How it showed.** A file was once renamed to `/config`. From then on, `log /config/main` exited 4.
Reviewers of the commands, of the defences against hostile users and of accidents with honest servers found these bugs at commit 17496af.

**The cause.** A rename onto an ancestor can fill a path, so a client takes one in a stretch that the servers call empty for a lie. But a file on the way left no trace in
the path's trail, so honest nodes made no step there.

**The fix.** The trail holds the version of a file on the way. Nodes therefore step at the rename, and while that version stands, it proves that nothing is below it.

**The tests.** `TestTraceBelowAFileThatWasRenamedIntoTheWay` in `internal/core/verify`, and the scenarios `log-calls-a-rename-tampering` and `log-calls-honest-servers-tampering`.
One check in `past_test.go` demanded that such a file leaves no trace. It now demands that the stretch needs no records, and still that nothing is at the path.

**The cost.** A trace's witness changes, so nodes and clients must both be new for `log` to work where a path's directory is missing.

## After a fast clock and a lost answer

**How it showed.** A device with a fast clock saved, and stopped before the answer came. It returned near the false date, and its audit accused the servers of a false horizon.

**The cause.** The signed date was held against the node's date when the answer came, which by then agreed with it.

**The fix.** It is held against the node's date as of the signing. A structure that an earlier run signed gives no sighting at all.

**The test.** `TestADateThatNoNodeConfirmedAtTheTimeIsNotHeldAgainstTheServers` in `internal/device`.
