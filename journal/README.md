# The journal

Why Forkguard is as it is. Each entry has a problem, what was tried, the figures and the wrong guesses. An entry
describes the day on which it was written; [docs](../docs) describes the code as it is now.

## The protocol

- [replies-form-one-chain](replies-form-one-chain.md): how many operations in flight stay on one history.
- [quick-reads](quick-reads.md): reads that wait for no vouch.
- [leases-and-locks](leases-and-locks.md): a clock in the verified state, and what differs from the design.
- [caching-under-a-lease](caching-under-a-lease.md): a cache that is a Merkle tree, and when to ask for a lease.
- [choosing-vouchers](choosing-vouchers.md): who vouches, and what happens when they fall behind.
- [placing-amendments](placing-amendments.md): why revoked keys can no longer borrow honest vouches.
- [spot-checks](spot-checks.md): finding out vouchers who collude, with no audit.
- [metering](metering.md): bounding the work, memory and depth of one operation.
- [rationing-the-history](rationing-the-history.md): limiting how far one user can leave replaying devices behind.
- [a-replaying-device-under-overload](a-replaying-device-under-overload.md): what two whole campaigns found, and what still bounds such a device.
- [sharing-a-node](sharing-a-node.md): why no user and no stranger can take all of a node.
- [files-beside-a-path](files-beside-a-path.md): shorter proofs, by keeping files apart from subdirectories.
- [protected-directories](protected-directories.md): a writer signs what such a directory holds.
- [dating-a-link](dating-a-link.md): why servers cannot hide an update there and show it later.
- [names-and-keys](names-and-keys.md): encrypting names and contents in few bytes.
- [random-content-keys](random-content-keys.md): why equal files no longer look alike, and how unchanged blocks are still not sent.
- [outdated-keys](outdated-keys.md): keeping a void update from those who could decrypt it.

## Forks and the past

- [finding-forks](finding-forks.md): how soon swapping notes shows a fork.
- [sealing-first](sealing-first.md): why a command reports nothing before its seal, and what that costs.
- [leaving-a-history](leaving-a-history.md): going on after an alarm.
- [a-thiefs-branch](a-thiefs-branch.md): resuming where a revoked administrator has been at work.
- [saving-again](saving-again.md): repeating cut-off saves without destroying anybody's work.
- [a-full-home](a-full-home.md): keeping an alarm, and going on, when a client's disk is full.
- [proving-a-log](proving-a-log.md): showing that no version was left out.
- [expiring-history](expiring-history.md): forgetting without trusting the servers' clocks.
- [wrong-clocks](wrong-clocks.md): expiry that no single clock can hurry.

## Ordering

- [ordering-latency](ordering-latency.md): the time from proposing an item to applying it.
- [raft-log-store](raft-log-store.md): why the log is in plain files.
- [rejoining-with-an-old-disk](rejoining-with-an-old-disk.md): when a restarted node may vote.
- [simulating-the-log](simulating-the-log.md): replaying a cluster from a seed, and the five bugs that this found.
- [pacing](pacing.md): how often to make an epoch.

## Storage

- [holding-the-tree](holding-the-tree.md): the tree in a node's memory.
- [layers-on-disk](layers-on-disk.md): the tree and its history on a node's disk.
- [a-full-disk](a-full-disk.md): a disk that fills in mid-write.
- [cutting-files](cutting-files.md): where files are cut into blocks.
- [small-files](small-files.md): whether a small block travels with its update.
- [blocks-on-disk](blocks-on-disk.md): pack files, not Pebble.
- [moving-blocks](moving-blocks.md): hedged reads, and one upload.
- [uploading-small-blocks](uploading-small-blocks.md): to S3 from one owner, not three.
- [sweeping-blocks](sweeping-blocks.md): freeing garbage without losing a block.

## Speed

- [one-machine-ceiling](one-machine-ceiling.md): where the CPU goes.
- [garbage-and-locks](garbage-and-locks.md): why the slowest 1% was ten times the median.
- [bursts-and-overload](bursts-and-overload.md): what was left of the p99 after that.
- [large-beside-small](large-beside-small.md): why a large transfer held up everyone.
- [vouchers-far-behind](vouchers-far-behind.md): a collapse that only a large tree showed, and an hour's memory.
- [a-nodes-memory](a-nodes-memory.md): why it rose in steps, and why it is not given back.
- [spreading-clients](spreading-clients.md): which node a client uses.
- [fewer-hops](fewer-hops.md): where a request waits in a cluster.

## The mount and the commands

- [one-read-per-call](one-read-per-call.md): fresh answers without a read for each name in a path.
- [saving-from-the-mount](saving-from-the-mount.md): when a file is saved, and under which inode number.
- [speeding-up-the-mount](speeding-up-the-mount.md): where its time goes.
- [filling-one-directory](filling-one-directory.md): many threads, and the kernel's one lock.
- [hard-links](hard-links.md): why every name holds a copy of the entry, and what that costs.
- [a-plain-mount](a-plain-mount.md): which tricks went, which still pay, and why the kernel caches no names.
- [measuring-the-mount](measuring-the-mount.md): what bounds it under leases, beside GlusterFS and MooseFS.
- [two-machines-on-one-file](two-machines-on-one-file.md): appends, locks, and changes deferred under a lease.
- [sharing-a-home](sharing-a-home.md): several commands on one device.
- [copies-of-a-home](copies-of-a-home.md): homes that are restored from a backup, or used twice.

## Testing

- [testing-the-verifier](testing-the-verifier.md): showing that each of its checks is there.
- [mutating-the-client](mutating-the-client.md): which checks of the device and the client no test would miss.
- [modelling-the-protocol](modelling-the-protocol.md): a model in Spin, the holes that it confirmed, and a simulator with revoked keys.
- [modelling-leases](modelling-leases.md): four more models, and five holes in the code that they were written from.
- [hostile-server](hostile-server.md): an adversary outside the node, and what it found.
- [attacking-the-client](attacking-the-client.md): attacks that take more than one reply.
- [attacking-the-changes](attacking-the-changes.md): reviews that had to produce working exploits.
- [judging-a-record](judging-a-record.md): checking the promises without believing the system.
- [an-outside-check](an-outside-check.md): clients and mounts on machines that lose power, judged by a second checker.
- [testing-leases](testing-leases.md): faults and attacks on the holders of leases and locks, and how their record is judged.
- [paying-for-the-new-checks](paying-for-the-new-checks.md): what leases, spot checks and AES-SIV cost at the peak, and what was won back.
- [when-to-list-ahead](when-to-list-ahead.md): why leases lengthened the p99 on a tree that all read, and how much of that is left.
- [load-open-loop](load-open-loop.md): issuing operations on time.
- [load-checking-answers](load-checking-answers.md): checking millions of answers.
