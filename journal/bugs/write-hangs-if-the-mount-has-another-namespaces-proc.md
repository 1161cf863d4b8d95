# A write hung beside another namespace's /proc

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. In a PID namespace with the host's `/proc`, a write at the end of a file that had a reader could hang.

**Cause.** The write waits until a thread of the mount's has dropped a page, or is blocked on it. It read that thread's state under a number that meant another process there.

**Fix.** The mount reads no thread's state from an outer namespace's `/proc`, and acts as it does with none: such a write waits a second.

**Test.** `write-hangs-if-the-mount-has-another-namespaces-proc`, which showed it in most runs.
