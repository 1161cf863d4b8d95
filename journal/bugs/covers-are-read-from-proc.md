# A container's cover went unless root ran the mount on the host

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount, and [known since](../reading-the-mount-tables-of-containers.md).

**Cause.** Linux lists namespaces only to root outside any container, and the mount read nothing from other processes.

**Fix.** Other mounts read `/proc/PID/mountinfo`, once for each namespace and root. Other users' processes count only with `--allow-other`.

**Cost.** Two `readlink`s for each process, whenever a lookup is about to take a name from its node. Not measured.

**Left.** A mount in a PID namespace sees no process outside it, and no request tells of a cover (`cover-outside-the-mounts-container-is-not-kept`).

**Test.** `mount-in-a-container-keeps-anothers-cover`.
