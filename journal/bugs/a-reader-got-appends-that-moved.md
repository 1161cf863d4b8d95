# A reader of a shared log got some lines twice and others never

**How it showed.** Programs on two machines appended to one log. A reader on one of them got that machine's line, then the same line again, and never the other machine's.
It happened every time with `O_RDWR`, and to about one read-only `open` in ten on a busy log. The stored log was right. A tester of the clients found it.

**Cause.** Unsaved appends move when their save loses a race. The mount saved them at once only if a read-only descriptor was open at the time of the write. Otherwise it let them be read.

**Fix.** A read that reaches unsaved appends saves them first. An append that goes through the kernel's pages, as with `fcntl`, can be read with no request. So it is saved at once
if a descriptor with `O_RDWR` could read it there.

**Test.** `TestAReaderOfALogGetsNoBytesThatMoveLater`.

**Cost.** A program that reads back each of its appends pays an update for each, and waits while servers are away. So does one that sets `O_APPEND` with `fcntl` on a descriptor with `O_RDWR`.
