# Several commands on one home

A device has one counter, so one process at a time may use its home. A lock makes commands take turns,
and that is enough until one of them waits for another:

- a mount holds the home for days;
- in `forkguard cat A | forkguard put - B`, whichever end gets the lock waits for the other through the pipe;
- in `forkguard cat list | while read f; do forkguard get ...; done`, the same, once the pipe is full.

These were weighed on paper; only the last was built.

**A background process for each home**, started on demand, solves all three. But it outlives the command:
it holds the key in memory, keeps the folder busy, and a script that kills "the client" or copies a home
no longer gets what it thinks.

**Every holder runs the others' commands** looked just as complete, and we began there. It deadlocks on
`(forkguard cat A; forkguard cat B) | forkguard put - C`. The first `cat` takes `put` as its guest and must
outlive it; `put` waits for the end of its input; the input ends only after the first `cat` exits.

**What we do.** Short commands take turns. A mount, and any command that has been on a pipe for 100 ms,
listens on a socket in the home and runs other commands on its own client. A command that streams its input
is the guest only of a mount, which waits for nobody's pipe. Otherwise it drains its input into an unlinked
file in the home for as long as it waits for the lock, so the holder can finish. `compare` reads its note
before it asks for the home at all. `TestOneHome` runs each of these pipelines with each end first.

Two cases were missed, and are in [commands on one home deadlocked](bugs/commands-on-one-home-deadlocked.md).

The guest relays its standard streams instead of passing descriptors. With a passed pipe, a host could not
tell a guest that was killed from an input that had ended, and would save half a file as whole.

[A later decision](a-home-and-its-guests.md) separated the home's state from a command's, and let guests outlast their host.

The price: a command that has become a host exits only when its guests have, and a guest whose host is
killed cannot know whether its update was saved, and says so.
