# A lock holder's `close` failed for another program's append

**How it showed.** A program with an `fcntl` lock had had its append saved. The home filled up, and another program appended. The first one's `close` failed, and its second try doubled the record.
A tester of the mount's fixes found it.

**Cause.** [The earlier fix](a-close-failed-for-anothers-append.md) covered the save of the `close`, but not that of the unlock which follows. That saves all that was written to the locked file, and reported any failure.

**Fix.** A `close` does not report that failure if it concerns only appends that other processes have made through descriptors which they have opened themselves.
Those of the holder's descendants are still dropped with the lock, and their own `fsync` and `close` fail. Any other failure is reported, and an explicit unlock reports all.

**Test.** The scenario `lock-holders-close-fails-for-anothers-append`.

**Cost.** A look in `/proc`. A holder that has a running child append for it, through the child's own descriptor, learns of a loss only from that child or from an explicit unlock.
Appends whose writer the mount cannot see count as the holder's.
