# A killed mount waited for its own `stat`

**How it showed.** All the processes of a mount got SIGKILL, as those of a control group do, while it granted a lock. It stayed, with its home locked, until `umount -f`.
A tester of the mount's fixes found it.

**Cause.** [To tell the kernel a new size](a-lock-holder-read-zeros-past-the-end.md), the mount called `statx` on its own file. That thread waited for an answer that never came,
and kept `/dev/fuse` open. [The watchdog](a-killed-mount-hangs-on-its-own-guest.md) had been killed too.

**Fix** (`internal/access/mount/kernel/prober.go`). A shell makes that call. It does not have `/dev/fuse` open, so the connection ends with the mount.

**Tests.** The scenario `killed-mount-waits-for-its-own-stat`, and `TestAProberRunsNoPartOfAName`. The scenario aims at a short moment, so it can miss the bug.

**Cost.** Up to four idle shells for each mount, started when first needed. Where none can be started, the mount makes the call itself, as before (`killed-mount-without-a-shell-waits-for-its-own-stat`, expected to fail).
It also still walks the paths of a program's bind mounts itself, which is a request to itself if they lie inside the mounted folder.

**Since then** the shells have gone. [A thread without `/dev/fuse`](../a-file-keeps-its-inode.md#a-size-that-is-too-large) makes the call, and both scenarios pass.
