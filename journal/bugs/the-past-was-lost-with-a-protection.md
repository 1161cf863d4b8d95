# The past was lost with a protection

Date: 2027-01-09. Status: fixed.

**Found by** independent tests of snapshots and of the mount.

**How it showed.** Once a protected directory's rule was removed, nothing that had been saved under it could be read, logged or restored. Every purge failed while the horizon or a snapshot had that directory.
A save that was under way there never ended, and held up its whole mount.

**Cause.** An old state, and a save's result, were checked against a fresh tip of the directory's chain. A removed rule has none, so `linksSince` failed for good.

**Fix.** A chain is consulted only while its rule stands. Afterwards an old state needs the signature of a writer of its own time, a save takes its vouched result, and a copied home's lost outcome is "unknown".
Nothing stored changes, so what an earlier release could not read is readable again. If the directory is protected again, a state of the earlier protection is shown if a present writer signed it. Others stay hidden.

**Cost.** After the removal, servers and two users can show that past as empty, or as another state that a writer of that time signs. They can forge the directory's present too, by then.
Checking against the ended chain would need its last link anchored by the removal, which old removals lack. That was not tried.

**Tests.** `TestVersionsOutlastTheirProtection`, `TestOutsidersCannotForgeThePastOfAnEndedProtection`, and the scenarios `snapshot-is-lost-with-a-directorys-protection`,
`mount-hangs-when-protection-is-removed` and `no-purge-works-after-a-protection-is-removed`.
