# Any signal failed a call from outside the mount's PID namespace

Date: 2027-01-09. Status: open.

**Found by** an independent test of the mount. SIGCHLD failed an `O_EXCL` open that was then saved, and an `O_SYNC` append that its program then repeated.

**Cause.** The kernel sends one interrupt for a request, and does not name the signal. For such a caller `/proc` does not either.

**What failed.** Waiting for the outcome of every change gives right answers, but SIGKILL then ends nothing while the servers are away
(`sigkill-cannot-end-a-call-from-outside-the-mounts-container`). The two cases send the same requests, so no answer is right for both.

**Fix.** Such a call goes on for 8 s after a signal, which outlasts a change of leader (`any-signal-fails-a-call-from-outside-the-mounts-container`).
In a longer outage the bug remains (`harmless-signal-fails-a-hidden-call-in-a-long-outage`).
