# Many threads that fill one directory

## The problem

32 threads saved 2,000 files in 1.3 s with a directory each, and in 3.5 to 5.4 s in one directory. A new file
costs seven requests from the kernel and two round trips: a fresh read at `LOOKUP`, and the update at `fsync`.
`CREATE` asks no server. But the kernel holds the directory's lock from the lookup to the create, so the reads
went one at a time. FUSE's parallel directory operations were on already, and do not cover creates.

## What would not do

- **One read for several lookups.** A read may answer only calls that began before it, and the kernel does not
  say when the threads that wait for the lock began theirs.
- **"Missing", without asking.** A lookup does not say that a create will follow. Even if it did, another machine
  may just have put a file, a symlink or a directory there, and close-to-open says that the open sees it.
- **A request before the lock**, by giving the directory no lease. Nothing ties it to the next lookup: the two
  look just like a `stat` of the directory and, much later, an `openat` in it.

## Built and removed: sending lookups around

The lookup started its read and answered `ESTALE` at once. The kernel then let go of the lock and walked the path
again, inside the same `open`. The thread waited for the read at a directory on the way down, where it held no
lock. If the read found all the directories and not the name, it answered the second lookup. This began only when
threads took turns at creating in a directory, and only if `/proc/PID/syscall` showed the thread in an `open` that
creates, since `mkdir` would hand `ESTALE` to the program.

It gained a great deal. 2,000 files, 32 threads, one directory, three nodes on a shared 32-core machine at a load
of about 30, in turn:

| | seconds |
| --- | --- |
| in line | 3.55, 3.12, 3.80 |
| sent around | 0.92, 0.95, 0.88 |

But it rested on the second walk's coming. That would not come if the path changed outside the mount in that
instant, or if another file system on the path had used up the kernel's one retry. Then the read could answer the
thread's next lookup of that name, up to 250 ms later, with a "missing" that was no longer true. In the second case
the program also saw `ESTALE`. The mount cannot tell a second walk from a new call, so we found no way to mend it.

The default mode promises a fresh answer, and no speed is worth a known wrong one. The code (crowd.go, added in
7879e99) was removed in b13926e. **Creates in one directory stay in line**, and the mount
[loses that row](../docs/mount.md#how-fast-it-is) to MooseFS. Programs that need the speed can use a directory for
each thread, or the modes for builds.

## A wrong guess: sharing updates

A trace showed the threads waiting a quarter of their time for the device's mutex, under which each update is
signed and journalled. So we let calls that overlap share one update, each with its own outcome (group.go in
7879e99, removed in 4bd86ca). With a directory each, fifteen runs in turn had a median of 0.92 s with it, and 0.95
without, among runs from 0.80 to 1.21.

What is left is waiting, not work. Under this load a read takes about 3 ms, since it waits for the log's entry
under way and then for its own, and a save about 6 ms, with two syncs of the device's journal. Signing reads at
once, not gathered for 1 ms, gained little either (0.99 s against 1.06, and 0.23 against 0.26 to read).
