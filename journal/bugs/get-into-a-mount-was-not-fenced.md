# A holder that had lost its lock overwrote a file with `forkguard get`

**How it showed.** Alice lost a lock in a pause, and Bob took it and saved a file. Her script then ran `forkguard get` with that file on the mount as its target, and replaced it. `cp` got `EIO`.
A tester of the device's faults found it.

**Cause.** A mount runs the commands on its home in its own process. Their writes came from its own threads, which descend from no holder.

**Fix.** A command tells its host its process number. While a `get` runs, the locks that fence that process also fence the mount's own threads.
Commands such as `put` and `rm` do not go through the mount, and [were fenced later](a-holders-put-was-not-fenced.md).

**Test.** The scenario `get-into-a-mount-is-not-fenced`.

**Cost.** While a holder's `get` runs, any other `get` into the same mount is fenced by that lock too, and fails if it is lost.
