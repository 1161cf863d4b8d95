# An `open` missed another machine's append while a program here was appending

**How it showed.** A program on Alice's mount appended to a log every 30 ms or so. Bob appended a line and closed the file. Alice then opened it and read as much as `fstat` showed.
One time in twelve, Bob's line was not there. A tester of the mount found it, with no fault.

**Cause.** A lookup first saves a file's unsaved appends, which moves it to the newest version. If there were none, and one came while the lookup read from the servers, the file kept the version under that append.

**Fix.** A lookup saves such appends once more, after it has read.

**Test.** `TestAnOpenShowsAnotherMachinesAppendWhileAProgramHereAppends`.

**Cost.** A lookup of a file to which this machine is busy appending can wait for two saves in place of one.
