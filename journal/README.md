# The journal

Why Forkguard is as it is. Each entry has a problem, what was tried, the figures and the wrong guesses. An entry
describes the day on which it was written; [docs](../docs) describes the code as it is now.

## The decisions that made today's design

Read these first, in this order.

| decision | entry |
| --- | --- |
| What to speed up follows from an account of a run at full size | [where-the-time-goes](where-the-time-goes.md) |
| A device's replies form one chain, so many operations can be in flight | [replies-form-one-chain](replies-form-one-chain.md) |
| Each result is pinned in the history, so that notes prove any fork | [pins](pins.md) |
| A read waits only for the epochs that touch its path, so a save takes one epoch | [touch-lists](touch-lists.md) |
| Other users' devices replay each epoch and vouch for it | [choosing-vouchers](choosing-vouchers.md) |
| A voucher is sent only what it has shown that it can carry | [vouchers-by-their-speed](vouchers-by-their-speed.md) |
| Busy devices check vouchers at random | [spot-checks](spot-checks.md) |
| In a protected directory, the writer signs the contents | [protected-directories](protected-directories.md) |
| Root keys say which nodes and administrators count | [the-charter](the-charter.md) |
| Devices report to listeners, so forks are found with nobody's help | [reporting-to-listeners](reporting-to-listeners.md) |
| Build jobs work under tokens, and never enter the policy | [countersigning-jobs](countersigning-jobs.md) |
| Leases and locks are part of the verified state | [leases-and-locks](leases-and-locks.md) |
| Names are looked up by keyed tags, in one round trip | [names-and-keys](names-and-keys.md) |
| Contents get random keys | [random-content-keys](random-content-keys.md) |
| History expires by dates that users sign | [expiring-history](expiring-history.md) |
| An alarm ends only when an administrator chooses a history | [leaving-a-history](leaving-a-history.md) |
| Formats change together, and old epochs replay as they did | [one-plan-for-the-formats](one-plan-for-the-formats.md) |
| Raft orders everything, with its log in plain files | [raft-log-store](raft-log-store.md) |
| A restarted node does not trust its own disk | [rejoining-with-an-old-disk](rejoining-with-an-old-disk.md) |
| A node takes requests on a beat, and answers with few workers | [a-cheap-exchange](a-cheap-exchange.md) |
| One fair scheduler shares a node among users | [one-fair-scheduler](one-fair-scheduler.md) |
| The tree's history is stored as layers | [layers-on-disk](layers-on-disk.md) |
| Every node has the whole tree, mostly in pages on disk | [paging-the-tree](paging-the-tree.md) |
| One goroutine decides what updates do, and lanes do the rest | [applying-in-lanes](applying-in-lanes.md) |
| Each record of an update is passed as seldom as can be | [a-cheaper-update](a-cheaper-update.md) |
| Old history moves into ordinary blocks | [history-in-three-copies](history-in-three-copies.md) |
| A small file travels with its update | [small-files](small-files.md) |
| Blocks have three copies, on few sets of nodes | [few-copysets](few-copysets.md) |
| The kernel keeps no names for the mount | [a-plain-mount](a-plain-mount.md) |
| The mount saves a file when it is closed | [saving-from-the-mount](saving-from-the-mount.md) |
| A lost lock fences its whole mount | [fencing-the-whole-mount](fencing-the-whole-mount.md) |

The other decisions follow by topic. [Bugs](bugs/README.md) and [reviews](reviews/README.md) have folders of their own.

## The protocol

- [quick-reads](quick-reads.md) (replaced): reads that wait for no vouch.
- [caching-under-a-lease](caching-under-a-lease.md): a cache that is a Merkle tree, and when to ask for a lease.
- [placing-amendments](placing-amendments.md): why revoked keys can no longer borrow honest vouches.
- [metering](metering.md): bounding the work, memory and depth of one operation.
- [rationing-the-history](rationing-the-history.md): limiting how far one user can leave replaying devices behind.
- [a-replaying-device-under-overload](a-replaying-device-under-overload.md): what two whole campaigns found, and what still bounds such a device.
- [sharing-a-node](sharing-a-node.md): why no user and no stranger can take all of a node.
- [files-beside-a-path](files-beside-a-path.md): shorter proofs, by keeping files apart from subdirectories.
- [dating-a-link](dating-a-link.md): why servers cannot hide an update there and show it later.
- [outdated-keys](outdated-keys.md): keeping a void update from those who could decrypt it.
- [modelling-pins](modelling-pins.md): 42 rules, each shown to be needed.
- [pins-at-the-nodes](pins-at-the-nodes.md): tickets, bases (since replaced) and the pace of epochs.
- [pins-on-the-client](pins-on-the-client.md): what a result waits for, and what bounds a client's CPU.
- [the-parts-of-a-device](the-parts-of-a-device.md): splitting one type by job.
- [telling-versions](telling-versions.md): a service that never changes.
- [a-busy-node-declines](a-busy-node-declines.md): refusing one request, and keeping the session.
- [building-tokens](building-tokens.md): slots, dates and keys for jobs that never enter the policy.
- [a-policy-of-25000](a-policy-of-25000.md): shared lists, one signature for each signer, and a newcomer's first read.
- [quotas](quotas.md): counters in the registry; hard links, overflow and false sizes.
- [two-kinds-of-token](two-kinds-of-token.md): the maker signs whether jobs wait for colleagues, or only seal.
- [hiding-new-names](hiding-new-names.md): tags that a former reader cannot work out.
- [making-a-directory-private](making-a-directory-private.md): new keys that lead to no earlier ones.

## Forks and the past

- [finding-forks](finding-forks.md): how soon swapping notes shows a fork.
- [holding-the-root-keys](holding-the-root-keys.md): where they live, how a signature travels, and resuming without a handover.
- [forks-between-root-keys](forks-between-root-keys.md): three hidden forks, and what is left on an upgraded file system.
- [a-head-on-its-authors-word](a-head-on-its-authors-word.md): a rule for upgraded file systems that was built and undone.
- [when-a-key-was-stolen](when-a-key-was-stolen.md): why `revoke` no longer guesses.
- [what-a-resume-replays](what-a-resume-replays.md): why a resume took minutes, and what it may skip.
- [sealing-first](sealing-first.md) (replaced): why a command reports nothing before its seal, and what that costs.
- [a-thiefs-branch](a-thiefs-branch.md): resuming where a revoked administrator has been at work.
- [saving-a-state-again](saving-a-state-again.md): leaving a state that the device once had.
- [saving-again](saving-again.md) (replaced in part): repeating cut-off saves without destroying anybody's work.
- [a-full-home](a-full-home.md): keeping an alarm, and going on, when a client's disk is full.
- [proving-a-log](proving-a-log.md): showing that no version was left out.
- [wrong-clocks](wrong-clocks.md): expiry that no single clock can hurry.
- [a-note-carries-its-endorsements](a-note-carries-its-endorsements.md) (replaced): proving nodes and root keys that a note's reader has not seen.
- [purging](purging.md): erasing one file's contents from packs, the log and the bucket.
- [a-person-confirms-the-first-root-keys](a-person-confirms-the-first-root-keys.md): one step in place of endorsements and sponsors.
- [a-rename-and-its-refill-as-one-update](a-rename-and-its-refill-as-one-update.md) (replaced): saving again under a quota, with no forecast.
- [sweeps-that-a-purge-waits-for](sweeps-that-a-purge-waits-for.md): erasing versions that have expired.

## Ordering

- [ordering-with-fewer-wake-ups](ordering-with-fewer-wake-ups.md): writes with no goroutine between, and why ordering still takes 2 ms.
- [ordering-latency](ordering-latency.md): the time from proposing an item to applying it.
- [naming-each-cluster](naming-each-cluster.md): a cluster id and one rebuild command, in place of guesses about histories.
- [what-a-restarted-voter-cannot-know](what-a-restarted-voter-cannot-know.md): why three voters wait after a crash, and why a first node's old folder is believed.
- [the-end-of-a-log](the-end-of-a-log.md): failed syncs, an idle log's last anchor, and a panic in Raft.
- [simulating-the-log](simulating-the-log.md): replaying a cluster from a seed, and the five bugs that this found.
- [pacing](pacing.md): how often to make an epoch.
- [slow-machines](slow-machines.md): a slow node gives up the lead or its clients.
- [a-silent-node](a-silent-node.md): a steady leader is replaced after 125 ms, a device races a second node, and its window is 248.
- [overload-and-floods](overload-and-floods.md): an overload's backlog stays in the devices, a flood gets a window, and voters stand back for a rival.
- [parcels-in-the-log](parcels-in-the-log.md): small blocks go only to voters and owners.
- [a-copy-of-the-last-sync](a-copy-of-the-last-sync.md): telling rot from a torn write on a sole node.
- [founding-is-an-act](founding-is-an-act.md): why a copied folder begins no second history.

## Storage

- [holding-the-tree](holding-the-tree.md): the tree in a node's memory.
- [fetching-states-and-runs](fetching-states-and-runs.md): catching up and repair without a second ledger, and how history in three copies would sit on that.
- [counting-blocks](counting-blocks.md): why `node remove` counts every live block.
- [the-outside-world](the-outside-world.md): name servers, S3 stores, failed syncs, memory limits and the key exchange.
- [a-full-disk](a-full-disk.md): a disk that fills in mid-write.
- [cutting-files](cutting-files.md): where files are cut into blocks.
- [segments](segments.md): small reads and writes in a large file, with a key for each 16 KB.
- [fetching-a-tree](fetching-a-tree.md): files with no names, synced in batches, and small blocks that share calls.
- [the-cost-of-bulk](the-cost-of-bulk.md): transfers against their floor, shared updates in the cache, and slow links.
- [blocks-on-disk](blocks-on-disk.md): pack files, not Pebble.
- [moving-blocks](moving-blocks.md): hedged reads, and one upload.
- [uploading-small-blocks](uploading-small-blocks.md): to S3 from one owner, not three.
- [sweeping-blocks](sweeping-blocks.md): freeing garbage without losing a block.
- [failure-zones](failure-zones.md): surviving the loss of a zone.
- [scratch-directories](scratch-directories.md): freeing what a cache evicts.
- [compaction-filled-a-full-disk](compaction-filled-a-full-disk.md): beginning no copy that does not fit.
- [deleting-by-version](deleting-by-version.md): why no late delete can remove a live block from S3.
- [the-parts-of-a-ledger](the-parts-of-a-ledger.md): splitting one type by job.
- [repair-by-sums](repair-by-sums.md): a round of repair costs what is amiss, and not what is stored.
- [filling-a-disk](filling-a-disk.md): repair offers blocks first, and the receiver paces all senders.
- [the-first-read-after-an-import](the-first-read-after-an-import.md): witnesses stay until their epochs are vouched for.
- [several-disks](several-disks.md): a pack store and a label for each disk, so that one which fails costs only its own blocks.

## Speed

- [one-machine-ceiling](one-machine-ceiling.md): where the CPU goes.
- [garbage-and-locks](garbage-and-locks.md): why the slowest 1% was ten times the median.
- [bursts-and-overload](bursts-and-overload.md): what was left of the p99 after that.
- [large-beside-small](large-beside-small.md): why a large transfer held up everyone.
- [vouchers-far-behind](vouchers-far-behind.md): a collapse that only a large tree showed, and an hour's memory.
- [a-nodes-memory](a-nodes-memory.md): why it rose in steps, and why it is not given back.
- [spreading-clients](spreading-clients.md): which node a client uses.
- [fewer-hops](fewer-hops.md): where a request waits in a cluster.
- [timing-pins](timing-pins.md): what pins gain, and what bounds them.
- [runs-before-pins](runs-before-pins.md): the record of earlier benchmarks.
- [build-caches](build-caches.md): a verified cache for build tools, and its round trips.
- [doing-less](doing-less.md): a count of frames, signatures and garbage, and two things that lost.
- [the-cost-of-an-exchange](the-cost-of-an-exchange.md): what a read and a save cost a device, and why that is not halved.
- [the-account-of-an-operation](the-account-of-an-operation.md): the same for devices and nodes with the kernel, each wait of a lone save, and homes on a disk.
- [deciding-delivery](deciding-delivery.md): one pure function says when a result may be given out.
- [ten-times-the-peak](ten-times-the-peak.md): what gives way on separate machines.
- [what-a-large-team-costs-a-reply](what-a-large-team-costs-a-reply.md): tallies and vectors with 25,000 devices, and what cannot go.
- [applying-ten-times-the-peak](applying-ten-times-the-peak.md): what fills the goroutine that applies; starting after a power cut.
- [pacing-transfers-by-pressure](pacing-transfers-by-pressure.md): no fixed cap on a transfer.
- [the-pace-of-epochs](the-pace-of-epochs.md): where a read and a save wait, and what must stay.

## The mount and the commands

- [a-synced-folder](a-synced-folder.md): a record in the folder, files that are only moved away, and what backups broke.
- [signing-on](signing-on.md): who could become whom, once a provider's word enrols devices.
- [dates-and-epochs](dates-and-epochs.md): placing a date by a vote of clocks, and the log of a tree.
- [a-gateway](a-gateway.md) (replaced): holding WebDAV's changes back for one conditional update.
- [judging-a-request-at-its-save](judging-a-request-at-its-save.md): the gateway's plans, conditions and locks.
- [what-a-sync-may-believe](what-a-sync-may-believe.md): durable agreement, deletions that can be put back, and signs of a private file.
- [a-home-and-its-guests](a-home-and-its-guests.md): what belongs to a home, and what to one command.
- [one-decision-for-unsaved-writes](one-decision-for-unsaved-writes.md): one pure function for a save, an open and a stat.
- [a-queue-that-has-lost-its-lease](a-queue-that-has-lost-its-lease.md): deferring ends until the queue is settled.
- [a-lock-waits-for-its-updates](a-lock-waits-for-its-updates.md): no part of a lock passes on ahead of an update in doubt.
- [one-read-per-call](one-read-per-call.md): fresh answers without a read for each name in a path.
- [speeding-up-the-mount](speeding-up-the-mount.md): where its time goes.
- [filling-one-directory](filling-one-directory.md): many threads, and the kernel's one lock.
- [hard-links](hard-links.md): why every name holds a copy of the entry, and what that costs.
- [measuring-the-mount](measuring-the-mount.md): what bounds it under leases, beside GlusterFS and MooseFS.
- [two-machines-on-one-file](two-machines-on-one-file.md): appends, locks, and changes deferred under a lease.
- [the-mount-knows-entries-by-id](the-mount-knows-entries-by-id.md): following a rename, and proving a removal.
- [a-file-keeps-its-inode](a-file-keeps-its-inode.md): what `open` does about an old version, and sizes that the kernel ignores.
- [a-late-truncation-yields](a-late-truncation-yields.md): a rewrite that meets a newer save.
- [one-budget-for-all-drafts](one-budget-for-all-drafts.md): disk, descriptors and memory.
- [a-log-for-deferred-changes](a-log-for-deferred-changes.md): what outlives a `--writeback` mount, and why `umount` cannot wait.
- [transfers-distrust-the-local-disk](transfers-distrust-the-local-disk.md): keys, changing files and odd disks in `put` and `get`.
- [a-timeout-counts-only-the-servers](a-timeout-counts-only-the-servers.md): local waits, and a cache that gives way.
- [one-decoder-for-pasted-text](one-decoder-for-pasted-text.md): notes, requests and invitations in mail.
- [sharing-a-home](sharing-a-home.md): several commands on one device.
- [copies-of-a-home](copies-of-a-home.md): homes that are restored from a backup, or used twice.
- [a-covered-name-keeps-its-node](a-covered-name-keeps-its-node.md): keeping a private file over a shared one.
- [a-lookup-does-not-say-what-it-is-for](a-lookup-does-not-say-what-it-is-for.md): why `--stale` can refuse a writer.
- [a-second-try-goes-by-its-thread](a-second-try-goes-by-its-thread.md): a rare `ESTALE`, and a fix with no clock.
- [inode-numbers-outlast-a-protection](inode-numbers-outlast-a-protection.md): saving an entry's range of numbers with it.
- [unsaved-appends-stay-out-of-the-page-cache](unsaved-appends-stay-out-of-the-page-cache.md): wrong lines beside an appender.
- [asking-the-kernel-for-a-containers-cover](asking-the-kernel-for-a-containers-cover.md): a cached walk finds a container's cover, but lets `stat` show an old version.
- [reading-the-mount-tables-of-containers](reading-the-mount-tables-of-containers.md): root's mounts keep that cover; what of the rest is inherent.
- [an-overtaken-rewrite-fails](an-overtaken-rewrite-fails.md): why a mount cannot order it first.
- [finding-a-tree-unchanged](finding-a-tree-unchanged.md): listings kept by their hashes; the comparison with rsync.
- [walking-a-tree-from-afar](walking-a-tree-from-afar.md): leases at the first read, subtrees by hash, and partial leases beside a writer.
- [what-a-writer-waits-for](what-a-writer-waits-for.md): reads and requests for each file, and their seven causes.
- [an-open-shows-every-save-or-fails](an-open-shows-every-save-or-fails.md): an unsaved draft beside another machine's save.
- [an-edit-is-dated-by-a-read](an-edit-is-dated-by-a-read.md): edits and mapped pages whose programs take turns by any lock.
- [locks-that-are-kept](locks-that-are-kept.md): a busy lock takes its whole file until another owner asks.
- [splitting-the-mount](splitting-the-mount.md): a file system that knows no FUSE, in ten parts.
- [what-bounds-a-default-mount](what-bounds-a-default-mount.md): why no update can go, and where the time of each does.
- [a-lock-for-each-file](a-lock-for-each-file.md): a file's named states, and how its own lock doubles parallel writes.
- [what-a-request-costs](what-a-request-costs.md): the mount beside MooseFS; wake-ups, lent attributes, and gathering deferred changes.
- [many-open-files](many-open-files.md): watching them by their directories' hashes, and listing only the start of a directory.
- [edits-in-the-log](edits-in-the-log.md): sending a small edit through the log gained nothing.
- [write-back-that-others-can-rely-on](write-back-that-others-can-rely-on.md): readers recall the lease, and a tag spares the log its sync.
- [names-in-the-kernel](names-in-the-kernel.md): directories under `--stale`, and why not by default.
- [outsiders-only-read](outsiders-only-read.md): callers from outside the mount's PID namespace.
- [refusing-mistyped-exclusions](refusing-mistyped-exclusions.md): patterns that cannot mean what they say.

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
- [lying-about-pins](lying-about-pins.md): the hostile servers and the simulator under pins.
- [each-mount-test-has-a-process](each-mount-test-has-a-process.md): another test's child held descriptors; how CI was shortened.
- [two-tiers-of-tests](two-tiers-of-tests.md): a fast tier in fake time.
- [rewriting-the-manual](rewriting-the-manual.md): what stays in the manual, and what goes into spec/.
- [earlier-releases](earlier-releases.md): what the two releases up to 2f4f95cf changed.
- [one-queue-for-ci](one-queue-for-ci.md): how CI fills the machine, and why compiling took longer than testing.
- [tasks-outside-the-client](tasks-outside-the-client.md): restores, purges and saving again leave the trusted code.
- [less-to-trust](less-to-trust.md): so does what only carries, paces or reports; why administration cannot.
