# A removed file gave ESTALE once its directory was private

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount.

**Cause.** The search for the entry spelled its old path with the directory's new keys, so no history had it.

**Fix.** It uses the keys of the zone in which the entry was seen. A removal in what is now another zone counts only at that very path.

**Test.** `removed-file-is-stale-once-its-directory-is-private`.
