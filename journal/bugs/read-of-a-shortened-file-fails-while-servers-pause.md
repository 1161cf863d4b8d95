# A read of a shortened file failed while servers paused

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. A program that read its own rewrite got `EIO` while a `mkdir` in the root waited for the servers.

**Cause.** [An earlier fix](reader-gets-zeros-while-a-log-is-truncated.md) asks the kernel for a size through a lookup in the root, which that call had locked.

**Fix.** A write or a close by the truncating thread proves that the kernel has the size. If the question cannot be asked after a truncation on this machine, the read goes on after its wait.

**Test.** The scenario `read-of-a-shortened-file-fails-while-servers-pause`.
