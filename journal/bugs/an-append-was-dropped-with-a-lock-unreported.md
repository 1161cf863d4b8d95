# An append was dropped with a lock, and no call failed

**How it showed.** A child took an `fcntl` lock through its parent's descriptor, and then through its own. The parent appended while the home was full, and the child closed its descriptor. The record was lost, and every call succeeded.
A tester who attacked [the fix for a holder's `close`](a-lock-holders-close-fails-for-anothers-append.md) found it.

**Cause.** The `close` took the append for a stranger's, and left the error to its writer. But a descriptor through which the lock was taken counts as told by the unlock.

**Fix.** Appends through such a descriptor count as the holder's, so its `close` fails.

**Test.** The scenario `append-through-a-locks-descriptor-is-dropped-silently`.

**Cost.** That holder's `close` can fail though its own writes are saved.
