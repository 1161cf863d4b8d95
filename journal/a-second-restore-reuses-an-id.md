# A second restore can reuse the cluster's id

Date: 2027-01-09. Status: open.

**Found by** a review of the limits that the manual states. If nodes that have lost their `membership` restore one backup again, they get the id of the first restore. A node that missed the second has another history under that id.

**Cause.** `node restore` runs on each node alone, and all must come to one id. So the id is a function of the backup and of `membership`.

**Why it stays.** With `membership` gone, the second restore has exactly the inputs of the first, so no such function can tell them apart. A random id would part the nodes of one restore. A mark in the backup fails for a read-only or copied backup.
It takes a new input: a label that the operator gives every node. That was not built. `node rebuild --backup` draws a random id, and has no such fault.

**Test.** `second-restore-without-membership-reuses-an-id`. It shows the equal ids, and not that the histories then mix.
