# `stat` missed another machine's `chmod` while a second program looked at the file

**How it showed.** Bob changed a file's mode or times. A `stat` that Alice began afterwards showed the old ones about one time in ten, if another program on her machine was calling `stat` on that file.
A tester of the clients found it, with no fault.

**Cause.** Every lookup brings a file's attributes, and the kernel may keep them for a quarter of a second. But it ignores those of an answer if it has taken in another since it asked.
So the other program's older answer could displace the fresh one.

**Fix.** When a read finds that only a file's attributes have changed, the mount has the kernel drop them before it answers a lookup. The kernel then ignores all answers that are under way, and asks again.
As it ignores their size too, an `open` of such a file first [has it learn that](a-lock-holder-read-zeros-past-the-end.md), if the size has ever changed behind its back.

**Test.** `TestAStatShowsAnotherMachinesChmodWhileOthersStatTheFile`.

**Cost.** One notice to the kernel and one more request from it, for each such change. No more round trips.
