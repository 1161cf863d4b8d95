# The modes for builds gave `ESTALE` below a directory with its own readers

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the clients. With `--stale --writeback`, appends, `cp -a` and `git init` failed there on a lone mount.

**Cause.** `Client.Ancestor` built its own `Info`, and left out the zone. The mount compares that, and so took the directory for another.

**Fix.** It describes the entry as every read does.

**Test.** `build-mode-gives-estale-in-a-directory-with-its-own-readers`.
