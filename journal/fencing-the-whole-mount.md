# Fencing the whole mount, and reading nothing from other programs

## The problem

A lock guards more than its own file: SQLite's journal, or whatever `flock FILE COMMAND` writes. So the mount tried to learn which programs work under which lock.
It walked `/proc` for ancestors and descriptors, listened to the kernel's reports of forks, and marked holders' `RLIMIT_LOCKS`. It also read callers' system calls and memory to tell
appends from writes, and had a shell `stat` its own files so that the kernel would learn their sizes. Each bug added a source of evidence, and none of them works
in a container or for another user. Eight known issues were left, among them workers that escaped and strangers that were fenced.

## Options

| | |
| --- | --- |
| A further source, such as control groups | Not built. A worker can leave anything that it is in. |
| Fence only the descriptors whose lock was lost, as NFSv4 does | Not built. It leaves a journal and `flock FILE COMMAND` unguarded. |
| **Fence every update by all of the mount's locks, as CephFS shuts out a client** | Chosen. Nothing has to be known of any program. |

The price is that bystanders get `EIO`. In one minute of the mounts' recorder, with ten pauses of mounts and 101 programs, 509 of 22,940 calls failed that had no excuse before.
A holder that never lets go stops its mount's saves, so `status` names it. With `--writeback`, nothing is deferred while any lock is held.

Amendments had no fences, until [those for snapshots got them](bugs/a-snapshot-went-after-its-lock-was-lost.md).
Other amendments are not refused: a lost lock must not hold up a revocation.

## What an unlock saves

Saving every draft would show other programs' files half written whenever SQLite unlocks. Saving only the locked file loses a holder's writes to a file that it keeps open.
A request for a lock names its process, and a write its thread, and `tgkill` with no signal says whether one is in the other. So an unlock saves the locked file
and what that process is known to have written. A child's file is saved by its own `close`. Asking at the unlock missed threads that had ended, so each write asks.

## Appends

A request has the descriptor's flags, so `RWF_APPEND` looks like a write at the end. [Such a write replaces no newer version](a-late-truncation-yields.md#writes-at-the-end).
The parts of one call look like two calls. With `O_SYNC` each is saved before it is answered, so a short count is of saved bytes. Otherwise a part that ends at a page's border is
not saved at once. Nothing more is possible without holding appends back, so another machine's bytes can land between two parts.

A failed `close` used to take only its own process's appends out of a draft, which needed a look at its system call. Now the draft is dropped, and every descriptor that wrote to it fails.
Dropping *all* drafts at the first failed `close` was wrong: a child that only starts closes its copy of the descriptor, and took its parent's writes with it
(`TestAFileIsSharedThroughAFailedSync`). Writes at offsets can be repeated safely, so they stay until the handle ends.

## Sizes

`FUSE_NOTIFY_STORE` with a file's last byte raises the kernel's size. No notice lowers it. We guessed that the first short read would, and small tests agreed.
The recorder did not: a holder read 4,456,448 bytes of a file that had shrunk to 4,397,126. The kernel had several reads ahead under way, took the end from a later one, and ignored the rest.
The mount now has to get the lowest short read back to the kernel first.

An open file with a reader is also looked at in the background, every quarter of a second after growth and every 8 s at rest, since `sendfile` asks for no size.
At first that growth did not make the file a log, and two tests of following a truncation hung. It now does once a program has asked for the size.

## What is left

- Whether a pending signal means "stop" is still read from `/proc/PID/status`, which anyone may read. An interrupt does not name its signal, and giving up for each would let Go's scheduler fail a `close`.
  `--writeback` takes a thread's process from there too, to report a loss to the right `fsync`. Where that file cannot be read, any signal ends a wait.
- A command that runs in the mount's process can still open a file on that mount, and then outlasts a `SIGKILL`. The watchdog stays for that, as a copy of the program that the first such command starts.
  Having guests do their own file I/O would end it, but that is all of `transfer`.
