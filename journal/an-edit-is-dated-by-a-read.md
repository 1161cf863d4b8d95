# An edit is dated by a read, and a page never guesses

Date: 2027-01-10. Status: current.

**Problem.** Two machines took turns at a counter, and a confirmed step was undone with no error. An independent test of locks showed it for a mapping under `flock` on another file, or under `mkdir`.
The same held for a plain `write` under a lock that is kept outside the file system, which had no test.

**Causes.** A mapping's page was laid over the newer version whole, old bytes included. And an edit replaced a newer version unless its device happened to have heard of that before the first write.
A mount that vouches mostly has, which is why the first test of this passed on the old code. It failed once the mount's user no longer vouched.

## Pages

Take a page that has the old value in a byte which the other machine has changed. The program may have stored that value again, or never touched it.

| option | result |
| --- | --- |
| Save the whole page | undoes the other's step: the bug |
| Save only the bytes that differ | tears a record: `0042` over `0900`, on a page that held `0000`, gives `0942` |
| Fail | safe, but fails two scenarios in which a holder rightly expects its record to be saved |
| **Show the newest version when a lock is granted, and otherwise fail** | chosen: what a disk does, wherever the mount sees the lock |

Only files in the holder's `/proc/PID/maps` are moved, so other descriptors keep their versions. That file is read only if the mount has another file open for reading and writing, with pages in the kernel.

A mapping's stores can no longer win a plain race. FUSE reports no store, so "store, other's save, close" and "other's save, store, close" reach the mount as the same requests.
The second is a turn under an outside lock, and must not replace the save. So neither may.

## Writes

| option | result |
| --- | --- |
| Never let an edit replace a newer version | free, but ends the promise that the last to close wins a race |
| Read in the background at the first write | a race's outcome would depend on that read's timing. Not built |
| **Read before the first write in place returns** | chosen. A lease answers it from memory. Appends, rewrites, new files and locked files need none |

The wait ends after a second, since a write must go on in an outage. The edit then counts as later than any save.

**A third case** came up on the way. A lock that moved a file with unsaved writes forgot which version its dirty pages were from, and saved them whole.

**Tests.** `mapped-byte-undoes-a-locked-step`, `step-under-an-outside-lock-is-undone` and `lock-lays-an-old-page-over-an-edit`, each seen to fail before.
