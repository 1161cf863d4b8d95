# A killed mount hung on a command that it hosted

**How it showed.** `forkguard get -r` on the mount's home copied into the mounted folder, and the mount got SIGKILL. Its process stayed, with the home locked, until root ran `umount -f`.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** The command runs inside the mount's process. Its threads wait for answers that the killed process will never give, and they keep `/dev/fuse` open, so the kernel does not abort the connection.

**Fix** (`internal/access/mount/kernel/watchdog.go`). Each mount starts a shell that does nothing but abort the connection when the mount dies.

**Test.** The scenario `killed-mount-hangs-on-its-own-guest`.

**Cost.** One idle process for each mount. It needs `/bin/sh`, and without root also `/sys/fs/fuse/connections`, which systemd mounts. Without those the mount works, and can hang as before.
The way without root has not been run, as our machines keep `/dev/fuse` for root.
A SIGKILL that also reaches the shell, as one for a whole control group does, can leave the hang too. So the shell's command line does not have the program's name, which `pkill -f` would match
(`TestTheWatchdogDoesNotGoByTheProgramsName`).

## When the watchdog is killed too

Date: 2027-01-09. Status: fixed, but for a user who may not abort. We cannot run that case.

Any command that waits for the host, the next mount too, now looks once a second whether that has been killed. It then aborts the connection that the home names.
The inode number of its control file shows that this is no later mount's.
The first attempt used the host's own descriptor, in `/proc`. It failed in 3 of 24 runs on one core: the last thread can hang as it closes its table, which is out of sight by then.
`killed-mount-hangs-without-its-watchdog` was seen to fail without this.

The sign of death was at first a pending SIGKILL in `/proc`, which a command in another container cannot see. Now the record in the home begins with a robust futex that one of the mount's threads holds,
and the kernel marks that as the thread ends. `killed-mount-hangs-for-a-command-in-another-container` failed 6 runs of 6 before, and passed 18 of 18 then.
`paused-mount-without-its-watchdog-is-not-aborted` guards the other side. These signs were weighed, and not built:

| sign | flaw |
| --- | --- |
| a lock that the mount holds | It lasts as long as the threads that hang. |
| a lock that the watchdog holds | A paused mount that has lost its watchdog would be aborted. |
| `set_tid_address` | The kernel writes nothing for the last thread that uses the memory, which can then hang as it closes its table. |

Once a request has been read, its thread waits for the answer through SIGKILL, and all threads share the table that has `/dev/fuse`. These were weighed, and none was built:

| option | |
| --- | --- |
| Linux 6.15's timeout for requests | It also aborts a live mount whose servers are away for that long. |
| A second process that alone has `/dev/fuse` | Every request would pass through it. |
| Guests do their own file I/O | The right fix. It is all of `transfer`. |
| Only some threads have `/dev/fuse`, in tables of their own | Their number must be fixed before the mount starts, since closing a copied descriptor is a request. Notices can wait for requests that send notices, so a live mount could deadlock. |
