# Nobody gets past the loss of a backup's last epochs

Date: 2027-01-09. Status: open.

**Found by** an independent test of backups. After rot in the table that held them, `node restore` warned and exited with 0. Every device, and `resume`, then got no answer.

**Cause.** A device reaches a state by replay, on vouches, or at a horizon. No vouch lies beyond the loss, and nobody can make one without replaying it.

**State.** Not tried yet. The files are whole on the nodes. A way there: `resume --accept-unaudited` takes the present state on trust, and a head that the root keys have signed then counts like a vouched one. That would also end [the same stop without vouches](resume-without-vouches-stops-at-lost-history.md). It changes what a client accepts, so it needs an attack of its own.

**Test.** `nobody-can-read-a-restored-backup-whose-last-epochs-rotted`, which is expected to fail.
