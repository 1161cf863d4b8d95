# A large append starved behind small ones

**How it showed.** While another machine appended short lines without a pause, an append of some megabytes was never saved, and its attempts filled the nodes.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** An append replaces the version that it was made from, and starts again if there is a newer one. The slower writer always lost.
Most blocks were sent only once, but each attempt made a new first block and a new index. A save under a range lock races in the same way.

**Fix** (`internal/access/mount/turn.go`). A save that has lost three races takes the file's turn, which is a lock on the byte after the last that a program can lock.
Other such saves wait while it is held. A mount looks at the turn after each lost race, and otherwise once in 0.1 s for each file. The check of the version stays,
so a turn that is lost or ignored costs time and no data.

A mount's first append to a file does not look at the turn. At first it did, and so was not even signed while the servers were silent, which failed `TestAnInterruptedAppendIsNotSavedTwice`.

**Tests.** `turn_test.go` in `internal/access/mount`, and the scenario `large-append-starves`.

**Cost.** An append, or a save under a lock, takes one more read if its file has had none for 0.1 s, unless the mount has the directory's exclusive lease. A turn takes two updates.
Other appenders wait for as long as its holder takes to save, [up to 30 s](a-kept-turn-stopped-all-appends.md), or for two seconds if that has died. A program's lock to the end of a file now ends at byte 2^63.
An older mount ignores turns, and its lock on a whole file is refused while one is held.
