# Many threads that fill one directory

The symlinks described here [were removed](a-plain-mount.md) on 2027-01-05, when leases made them needless.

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
7879e99) was removed in b13926e.

## Kept: a symlink to the same name

What `ESTALE` lacked was a second lookup that is sure to come. A symlink gives one. The lookup is answered at once
with a link whose target is its own name, made for this call alone and with no lease. The kernel lets go of the lock
to follow it, and the fresh read is made in `READLINK`. Then it looks the name up twice more, once to find the link
bad and once under the lock, and the read answers both. The walk goes on from the directory that it already holds, so no
other file system, and no change to the path, can come between. detour.go (e1ce365) has the rules:

- Only "missing" is passed on. Anything else is read again.
- Anybody else's lookup of the name spoils the answer, since it takes the link away and the kernel would then skip a
  step. So does the kernel's forgetting the link. Pruning by name, on kernels before 6.18, ends detours for good.
- The caller must be sure to follow a link: in an `open` with `O_CREAT`, without `O_EXCL` or `O_NOFOLLOW`, and
  seeing no `nosymfollow` mount of ours. `/proc` says so, or the lookup stays in line. Freshness does not rest on that
  check, as the read starts only when the link is followed.
- It begins only when one thread's lookup comes within 1 ms of another's create.

| in turn, at a load of 22 | one directory | a directory each |
| --- | --- | --- |
| in line | 3.62, 3.42 | 1.34, 0.97 |
| by a link | 0.97, 0.94 | 0.93, 0.93 |

The price is one of the 40 links that a path may hold. A security module that forbids following symlinks here, or a
`nosymfollow` set while the crowd lasts, would fail the `open`.

Our first version forgot a detour as soon as the name turned out to exist. The next lookup then began another, until
`ELOOP`; `TestCloseToOpenInACrowd` found it. That test also fails if the read may answer a third lookup.
Another test saw a new file as "(deleted)" in `/proc/self/fd`, when two threads create one name at once. That happens
without detours too (53 times in 600, aimed at), and we take it for the kernel's dropping the entry while it is filled.

### What a review found

**A stale "missing".** The second lookup is not sure to come if the thread is killed. The answer stayed behind, for
whoever next had that thread's ID: a new process, or at once a sibling that calls `exec`. Aimed at, about one such
call in ten missed a file that another machine had saved (`TestDetourDiesWithItsThread`,
`TestDetourDoesNotOutliveAnExec`). Now the thread must also have the same mark in `/proc` as when it waited.

| 32 threads, one directory, medians of seven in turn | seconds | before |
| --- | --- | --- |
| its start time; no detour for a process's first thread if it has siblings, as `exec` passes that time on | 1.42 | 1.10 |
| its start time, stack address and count of page faults, first read under the lock | 1.02 | 0.91 |
| the same, first read in `READLINK` | 0.98 | 0.87 |

The last (10e609f) is no proof for `exec`: the heir would pass if it had exactly as many page faults and its stack at the
same address. That is very unlikely, but it would be a wrong answer, so we kept the first rule as well, and pay for it.
Where a process's first thread is among those that create, as in our benchmark, it waits in line and holds up all, which loses
the gain over MooseFS. We still assume that the kernel does not run out of memory between the steps.

**`ELOOP` too soon.** Each link of a chain that the mount had not seen took a detour of its own, and so counted twice
(`TestALongChainOfLinksInACrowd`). A thread whose detour finds something now gets no more in that crowd.
That test still failed on a busy machine: a pause of 100 ms began a new crowd, which knew nothing of the walk. Stopping
the server in mid-walk showed it five times in five (`TestALongChainOfLinksInACrowdThatStalls`). A crowd is now remembered for a minute.

The two tests of detours and the one that stalls were removed later, in 7c1e4a3.

Not built:

- **Counting the caller's sleeps in `/proc`**, or noting its lookup of the directory. Neither shows that it has not
  left its call and begun another.
- **A kernel inode of the directory for each thread**, and so a lock for each. It would take the directory away from
  whoever works in it, watches it or has mounted something there.
- **Dropping the link ourselves**, to save a lookup. That could hit a file which another thread has just made.

## Sharing updates: dropped, and brought back

A trace showed the threads waiting a quarter of their time for the device's mutex, under which each update is
signed and journalled. So we let calls that overlap share one update, each with its own outcome (group.go in
7879e99, removed in 4bd86ca). With a directory each, fifteen runs in turn had a median of 0.92 s with it, and 0.95
without, among runs from 0.80 to 1.21.

What is left is waiting, not work. Under this load a read takes about 3 ms, since it waits for the log's entry
under way and then for its own, and a save about 6 ms, with two syncs of the device's journal. Signing reads at
once, not gathered for 1 ms, gained little either (0.99 s against 1.06, and 0.23 against 0.26 to read).

That first measurement hid a gain. Without FUSE, 32 goroutines that read a name and save it took 0.53 and 0.56 s, and
0.43 to 0.49 with shared updates, whether one, two, three or five were under way. The rest of the mount's time is not
FUSE's: a `write` takes 0.16 ms and a `close` 0.10. It is the start. The 32 `mkdir`s wait in line for the parent's
lock, each with a read and an update, so the average thread begins after 0.16 s.

So new files of up to 16 KB share updates again (5d4e7a7). `mkdir` does not join, since it holds a lock.

| a directory each, in turn | at a load of 38 | at 46 |
| --- | --- | --- |
| an update each | 0.83, 0.88, 0.95 | 0.85, 0.86, 0.93, 0.93, 0.97 |
| shared | 0.76, 0.77, 0.82 | 0.78, 0.81, 0.83, 1.04, 1.07 |

That is about a tenth, and within the noise of the second set. The read before a `mkdir` is useless, as the update
decides. But a lookup does not say whether it is for the last name of the path, and `mkdir` follows no link there.
