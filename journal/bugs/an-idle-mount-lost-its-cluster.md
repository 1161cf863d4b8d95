# An idle mount lost its cluster

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. All nodes were replaced while nobody used it, and every later call hung.

**Cause.** A device learnt the policy only from replies to its own requests.

**Fix.** A node that is drained, removed or moved sends its idle devices away. Each then asks for the amendments, and makes a read if they change the nodes. An idle device also asks every 30 to 60 s, which costs a handshake.
It does not ask when a node merely hangs up, since a crash would send all its idle devices to the others at once.
A later test restarted the nodes first, so that the device had no session, and replaced all three within that half minute. With no session it now asks after a second for each node, at least three and at most thirty, and up to twice that.

**Tests.** `idle-mount-is-stranded-by-a-rolling-replacement`, and `idle-mount-is-stranded-if-its-node-restarted-before-the-replacement`, which failed in four runs of eight without its fix.
`TestAnIdleDeviceWithNoSessionSoonAsksForNewNodes` has a clock of its own. It failed 20 runs of 20 without the shorter pause, and passed 100 of 100 with it.

**It came back** on 2027-01-10, when the first scenario failed in CI. At `2f4f95cf` it failed 6 runs of 32. We read the cause from the code: a device whose session is on the last of the old nodes is sent away
only when that leaves, and its read there races with the removal. So in a cluster of up to five, every node now sends its idle devices away when another is removed.
