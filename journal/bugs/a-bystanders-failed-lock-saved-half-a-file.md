# Another program's failed lock saved half a file

**How it showed.** One program wrote a file with no lock. Another tried `flock` on it and was refused. Other machines then saw the unfinished file, or a mix of two versions.
A tester of the mount's fixes found it.

**Cause.** [The save before a wait](a-cut-before-a-wait-erased-the-holders-write.md) took every draft of the file, whoever had written it.

**Fix.** It leaves a draft alone that is known to be the work of other processes and other descriptors.

**Test.** The scenario `bystanders-failed-lock-saves-half-a-file`.

**Cost.** A look in `/proc`. A draft whose writers the mount cannot see is still saved, since it may be the asker's.
