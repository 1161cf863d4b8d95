# An overtaken rewrite fails

Date: 2027-01-08. Status: current. It replaces [an overtaken rewrite is ordered first](bugs/an-overtaken-rewrite-is-ordered-first.md) and [a write follows the last lock](bugs/a-write-follows-the-last-lock.md).

## The problem

Alice opens a file with `O_TRUNC`. Bob rewrites it while his mount holds a lock, and tells her by `ssh` or a marker file. She writes and closes.
Every call succeeded, and the file kept his text: her rewrite was put before his, and was only in the log. The same loss had been patched once already, for orders that come from locks.

These two runs send Alice's mount the same requests, and give it the same answers from the servers:

| | the file must hold |
| --- | --- |
| she truncates, she writes, he saves, she closes | his version, since a truncation erases nothing that is saved under a lock after it |
| she truncates, he saves, she writes, she closes | her bytes |

So any successful `close` is wrong in one of them, unless a write asks the servers.

## Options

| | |
| --- | --- |
| Count more calls as locks, such as reading a marker | A third patch, and `ssh` would remain. |
| Each write waits for a read of the newest version | Exact, and nothing would fail but a mix. It adds a round trip to every write of every rewrite, for a race that is rare. Not built. |
| The same read in the background, and fail unless it came back before his save | Sound. But it costs a read for each rewrite, and helps only a program that idles between its last write and its `close`. In a close race it mostly sees his version. Not built. |
| Compare her last write's time with his save's | Those are two machines' clocks. |
| The last to close wins if it overwrites every byte, as on NFS | It loses his version in the first run. |
| **Fail her `close` with `EIO`** | Chosen. |

One order can be known for nothing: if her device had heard of his save before her first write, she wrote last. If she also overwrites every byte, her version replaces his, as on a disk.
That needs one number, noted at the first write, and covers locks, `mkdir` and markers alike. Writes through a mapping do not count, since the kernel hands them over late.

### A lease does not settle it either

Under a lease her mount knows, for nothing, that all her writes came before his save. But it still cannot tell the first run from a third:

| | the file must hold |
| --- | --- |
| he truncates, he writes, she truncates, she writes, he saves, she closes | her bytes, as she both wrote and closed last; or his version, if he had the lock |

Nothing in the history says when he wrote, or whether the lock on his mount was his. If her `close` succeeded and kept his version, a stranger's lock would cost her text in silence. So it still fails.

## What it costs

Two plain rewrites that overlap can fail again, if the first to close came from a mount with any lock or with `--writeback`'s lease. `rewrite-fails-for-a-strangers-lock` is expected to fail.
The loser is told, and the file holds the winner's whole version. A shell's `echo >file` ignores that error, and its text is then not in the log either.

The update with two changes, the record of acquisitions and the third count in `forkguard.saves` are gone. Values with that count still decode.

`TestARewriteThatWritesAfterALockedOneIsSavedOrFails` failed before, in every mode.

The project's recorder of mounts ran twice for a minute, at a load average of 60 to 150. With `registers` alone and no faults (seed 881201), every rule held.
With `locks` and `overtaken` beside it, and faults (seed 881202), 6 of 234 writes to registers failed in this way, which breaks its rule "patience". No other rule was broken.
