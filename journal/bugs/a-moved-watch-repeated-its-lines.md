# A moved watch repeated its lines

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. The mount that ran a `watch` was killed while its reader was behind, and 3,000 writes gave 3,697 lines.

**Cause.** [The bookmark](a-watch-keeps-its-home-from-being-mounted.md) followed a whole batch of lines, each of which was a message of its own.

**Fix.** A batch and its bookmark are one message. Counting the lines to skip was not built: a later batch can leave out a write through a hard link, and a real change would then be skipped.

**Test.** `watch-repeats-its-lines-when-the-mount-that-took-its-home-ends`, which was seen to fail without the fix.
