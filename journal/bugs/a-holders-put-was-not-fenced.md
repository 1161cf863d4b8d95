# A holder that had lost its lock could still `put` and `rm`

**How it showed.** A script under `flock` on a mount was paused, and another machine took the lock and saved a file. The script's `forkguard put` then replaced that file.
The page about the mount admitted this, but the promise is that such a holder can change nothing. It was left open by [the fix for `get`](get-into-a-mount-was-not-fenced.md), whose bug a tester of the device's faults had found.

**Cause.** The mount's process runs such a command on its own client, and only requests from the kernel were matched with locks.

**Fix.** Before each update of a command, the mount finds the locks that fence the command's process, and the update is made under them. So it is refused in the verified state if one is lost.

**Test.** The scenario `commands-of-a-holder-are-not-fenced`.

**Cost.** An unlock waits for such an update that is under way. A command on another home is another device's, and no lock of this one can fence it.

## What is left

A command tells the mount its own process number, which means nothing in another PID namespace. So such a command is not known for the holder's (`holders-put-from-another-pid-namespace-is-not-fenced`).
And `snapshot add` and `snapshot remove` make amendments, which are not made under locks (`holders-snapshot-commands-are-not-fenced`). By the code, the same goes for the other administrative commands.
Both scenarios are expected to fail. No fix has been tried.
