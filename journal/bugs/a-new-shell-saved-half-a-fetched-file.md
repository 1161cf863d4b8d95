# A mount's new shell saved half of a fetched file

**How it showed.** During a `get` into a mount that ran it, other machines saw the temporary file half done, and an unrelated `flock` waited for that save. A tester of the mount's fixes found it.

**Cause.** The mount [starts shells](a-killed-mount-waited-for-its-own-stat.md). Each inherits the descriptors of the mount's process, and closes them as it starts. Every close saved.

**Fix.** While a shell is being started, a close by a child of the mount that leads its own session saves nothing.

**Test.** The scenario `prober-saves-a-hosted-gets-file`. It misses the bug if the `get` ends too soon.

**Cost.** A look in `/proc` for some closes during that moment.
