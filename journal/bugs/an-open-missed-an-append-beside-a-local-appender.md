# An `open` missed another machine's append while a program here was appending

**How it showed.** A program on Alice's mount appended to a log every 30 ms or so. Bob appended a line and closed the file. Alice then opened it and read as much as `fstat` showed.
One time in twelve, Bob's line was not there. A tester of the mount found it, with no fault.

**Cause.** A lookup first saves a file's unsaved appends, which moves it to the newest version. If there were none, and one came while the lookup read from the servers, the file kept the version under that append.

**Fix.** A lookup saves such appends once more, after it has read.

**Test.** `TestAnOpenShowsAnotherMachinesAppendWhileAProgramHereAppends`.

**Cost.** A lookup of a file to which this machine is busy appending can wait for two saves in place of one.

**Later: the `open` itself had the same race.** At a load of about 130 on 32 cores, that test failed 4 times in 294. An `open` reads the file for itself, and it too saved appends only before that read.
The lookup mostly hid this. Through `/proc/self/fd`, where there is none, 15 of 15 runs failed. Now an `open` that finds a newer version saves any appends afterwards, and takes the file's lock to see them.
`TestAnOpenWithNoLookupShowsAnotherMachinesAppendWhileAProgramHereAppends` has that case. Afterwards the older test passed 300 times in 300.
