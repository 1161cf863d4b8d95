# An earlier unlock released the next holder's lock

**How it showed.** Two machines held one exclusive lock, with no fault. It took a program that opens, locks with
`F_OFD_SETLKW` and closes in a loop, or a signal during an unlock that had much to save.
Reviewers of the mount and of the client found this bug at commit 17496af.

**Cause.** The mount finds a lock by the kernel's number for its owner. An interrupted unlock goes on in the background, and the
kernel reports a last close only after it has returned. A new request with the same number found the old lock, was granted it
at once, and lost it when the earlier unlock ended. The kernel reuses those numbers, even for another process.

**Fix.** A lock counts its unlocks from the moment they are asked for, and grants nothing while one is under way. After the servers
have answered, a request checks that no unlock has taken its range away. Each range records the handle that it was last taken
through, and a last close releases only the ranges of its own handle.

**Tests.** `TestALockIsNotGrantedBeforeAnInterruptedUnlockHasEnded` and `TestALateCloseLeavesTheLockOfTheNextOwnerWithItsNumber`
put the kernel's requests in each bad order. They replace three scripts that met those orders by chance.

**Cost.** A request for a lock, even one that may not wait, waits for its own owner's earlier unlock.
