# A gateway that started with its mount never learned of it

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. It served old versions, and saved past the mount's lost lock.

**Cause.** A guest copied the pointer to the mount once, and was admitted before there was one. Also, a guest's `mount --at` took the place of that pointer in its own run.

**Fix.** All commands of a process share the pointer. A guest that needs the servers waits until the mount is ready.

**Test.** `gateway-that-starts-with-its-mount-ignores-the-mounts-locks-and-queue`.
