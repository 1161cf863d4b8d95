# A host decided again what only its guest could know

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. `approve A B` enrolled B alone. `get` replaced a link to `/dev/stdout`. `sync --watch --exclude-from` ended at its second move.

**Cause.** Small inputs travelled as the guest's standard input, which holds one thing and can be read once. The host also looked for itself whether a name is a stream.

**Fix.** Such answers are found once, in the user's process, and travel with the request to each host. That replaced three special cases. A symlink to a process's own descriptor is a stream even if that is a regular file.

**Test.** `TestAHostTakesItsGuestsWordOnInputsAndStreams`, `TestGuestsOutlastTheirHost`.

**Cost.** A host and its guests must be of one protocol, so a mount must be restarted after an upgrade.
