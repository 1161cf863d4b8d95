# Bugs

Each entry says how a bug showed, its cause, its fix, its test and what the fix cost, as of its date.
The README lists those that are [still open](../../README.md#known-issues).

- [Servers and two users can backdate a horizon for a device that has done no recent work](a-backdated-horizon.md)
- [A backup was destroyed by the next one](a-backup-destroyed-by-the-next.md)
- [A backup dropped a damaged block and reported success](a-backup-dropped-a-damaged-block-silently.md)
- [A backup failed if a version expired while a node was down](a-backup-failed-when-a-version-expired.md)
- [A folder that was backed up during a sync undid saved work](a-backup-from-during-a-sync-undid-saved-work.md)
- [A backup gave up during an election](a-backup-gave-up-during-an-election.md)
- [A backup kept an expired secret](a-backup-kept-an-expired-secret.md)
- [A backup looked for the nodes at their first addresses](a-backup-looked-for-nodes-at-their-first-addresses.md)
- [A backup with holes exited with 0](a-backup-with-holes-exited-with-0.md)
- [A bad bit in one ledger's manifest had live blocks freed](a-bad-bit-in-a-manifest-freed-live-blocks.md)
- [A bad sector stopped a node for good](a-bad-sector-stopped-a-node-for-good.md)
- [A bind-mounted file never showed other machines' saves, and an edit there undid them](a-bind-mounted-file-was-stale-for-ever.md)
- [A bind-mounted log could not be emptied](a-bind-mounted-log-could-not-be-emptied.md)
- [A job's note was blank, and "consistent" across a fork](a-blank-note-was-consistent-with-a-fork.md)
- [A block in chunks counted as altered](a-block-in-chunks-counted-as-altered.md)
- [A bookmark skipped changes after a restore](a-bookmark-skipped-changes-after-a-restore.md)
- [A newcomer waited a term because a user was asked only once to confirm a break](a-break-was-not-confirmed-when-its-witness-was-busy.md)
- [A bucket was swept by a node that did not know its files](a-bucket-swept-by-another-history.md)
- [A bulk load stalled on its own spot checks](a-bulk-load-stalled-on-its-spot-checks.md)
- [A device's own burst of saves could cost its exclusive lease](a-burst-of-saves-cost-an-exclusive-lease.md)
- [A busy cache kept its home from being mounted](a-busy-cache-could-not-be-moved.md)
- [Another program's failed lock saved half a file](a-bystanders-failed-lock-saved-half-a-file.md)
- [A cache saved under a lost lock](a-cache-saved-under-a-lost-lock.md)
- [A cache served what its own home had removed](a-cache-served-what-its-home-had-removed.md)
- [A cache's host read its secret again](a-caches-host-read-its-secret-again.md)
- [A later call overtook an interrupted removal](a-call-overtook-an-interrupted-one.md)
- [A change of signer during an exchange hid a fork](a-change-of-signer-hid-a-fork.md)
- [A change of voters and one lost disk lost acknowledged saves](a-change-of-voters-lost-saves.md)
- [A check called freed scratch files bad](a-check-called-freed-scratch-files-bad.md)
- [`root claim` told a new home that it had been copied](a-claim-called-a-new-home-copied.md)
- [A claim refused the present root key](a-claim-refused-the-present-root-key.md)
- [A clock that was seconds fast swept live blocks](a-clock-seconds-fast-swept-live-blocks.md)
- [A `close` confirmed an `fchmod` that was dropped](a-close-confirmed-an-fchmod-that-was-dropped.md)
- [A `close` failed for another program's append, and the second try doubled a record](a-close-failed-for-anothers-append.md)
- [A close waited for as long as the home was full](a-close-waited-for-room-in-the-home.md)
- [A closed socket delivered a failed removal](a-closed-socket-delivered-a-failed-removal.md)
- [A colleague's file could crash a mount, or hang it](a-colleagues-file-crashed-or-hung-a-mount.md)
- [`forkguard rm` removed the originals of copies that `--writeback` had lost](a-command-removed-the-originals-of-lost-copies.md)
- [A costly path crashed a colleague's client](a-costly-path-crashed-a-colleague.md)
- [A count and a round of garbage collection stopped a test's clock](a-count-and-a-round-stopped-fake-time.md)
- [A count ended above a rescued index block](a-count-ended-above-a-rescued-index.md)
- [A restart of the mount uncovered a private file in silence](a-cover-ended-with-its-mount.md)
- [A crash between two renames left no ledger](a-crash-between-two-renames-left-no-ledger.md)
- [`O_TRUNC` before a wait for a lock erased the holder's later write](a-cut-before-a-wait-erased-the-holders-write.md)
- [A mount that was cut off answered from its queue](a-cut-off-mount-answered-from-its-queue.md)
- [A node that was cut off held up large saves](a-cut-off-node-held-up-large-saves.md)
- [A truncation with no lock erases what a holder saves later](a-cut-with-no-lock-erased-a-later-save.md)
- [One damaged file of a backup's ledger stopped the whole restore](a-damaged-file-kept-a-ledger-from-opening.md)
- [A damaged ledger was replaced by one of another history](a-damaged-ledger-was-replaced-by-another-history.md)
- [A damaged node took a ledger that was too old](a-damaged-node-took-an-older-ledger.md)
- [A date in minutes took no offset](a-date-in-minutes-took-no-offset.md)
- [A dead process's lock lasted while its device went on saving](a-dead-holders-lock-outlasted-it.md)
- [A dead node's blocks got no new copy while S3 was down](a-dead-nodes-blocks-waited-for-s3.md)
- [Two runbooks did not do what they said](a-dead-voter-was-not-replaced.md)
- [A deferred append erased another machine's](a-deferred-append-erased-anothers.md)
- [A deferred append starved, and stopped its mount](a-deferred-append-starved.md)
- [A deferred append tore another machine's call](a-deferred-append-tore-anothers-call.md)
- [A deferred append was not saved after another machine had appended](a-deferred-append-was-overtaken.md)
- [A deferred `chmod` set a directory's time back](a-deferred-chmod-set-a-directorys-time-back.md)
- [Racing renames failed calls on a lone write-back mount](a-deferred-file-had-two-nodes.md)
- [A deferred name moved its directory's times twice](a-deferred-name-moved-its-directorys-times-twice.md)
- [A deferred removal overtook a lost copy](a-deferred-removal-overtook-a-lost-copy.md)
- [A descriptor lost the file that took its deferred append](a-descriptor-lost-the-file-that-took-its-append.md)
- [A descriptor went on showing a deferred save that was refused](a-descriptor-showed-a-refused-deferred-save.md)
- [Bytes that the home's disk had silently changed were saved](a-disk-changed-a-draft-unnoticed.md)
- [Files were lost on a disk that folds case](a-disk-that-folds-case-lost-files.md)
- [A disk without membership was ready too soon](a-disk-without-membership-was-ready-too-soon.md)
- [A distant waiter never got a busy lock](a-distant-waiter-never-got-a-busy-lock.md)
- [A donor held entries that nobody needed](a-donor-held-entries-that-nobody-needed.md)
- [A fetched symlink that led only downward was followed](a-downward-symlink-was-followed.md)
- [Removing a node dropped the last good copy of a block](a-drain-dropped-the-last-good-copy.md)
- [A draining leader ordered nothing](a-draining-leader-ordered-nothing.md)
- [A dry run promised a refused deletion](a-dry-run-promised-a-refused-deletion.md)
- [A failed asynchronous append cut off another machine's lines](a-failed-asynchronous-append-cut-the-file.md)
- [A failed attempt to add a reader left his key in use](a-failed-attempt-left-a-key-in-use.md)
- [What a failed `close` had left was saved by another descriptor](a-failed-close-was-saved-by-another-descriptor.md)
- [A `found` that failed could not be repeated](a-failed-found-could-not-be-repeated.md)
- [A failed write of the journal and a rekeying ended all saving](a-failed-journal-write-and-a-rekey-ended-all-saving.md)
- [One failed open made a node panic without a reason](a-failed-open-made-a-node-panic.md)
- [A failed removal landed much later](a-failed-removal-landed-much-later.md)
- [A failed sync of the ledger's log made a node panic](a-failed-sync-made-a-node-panic.md)
- [A failed write changed earlier bytes](a-failed-write-changed-earlier-bytes.md)
- [A failed write spoiled a spliced page](a-failed-write-spoiled-a-spliced-page.md)
- [A failed write undid another machine's save](a-failed-write-undid-another-machines-save.md)
- [A home that failed for a moment left a gap in the order of updates](a-failing-home-left-a-gap-in-the-order.md)
- [A write error on the home's disk had zeros saved](a-failing-home-saved-zeros.md)
- [A false epoch could take all of a client's memory](a-false-epoch-took-a-clients-memory.md)
- [A false name hid a protected directory, and a file borrowed its inode number](a-false-name-hid-a-protected-directory.md)
- [Two of three nodes served nobody after an orderly stop](a-farewell-lapsed-too-soon.md)
- [For a second, a file that had replaced a directory was missed](a-file-in-place-of-a-directory-is-missed.md)
- [A file split in two as its directory became protected](a-file-split-as-its-directory-became-protected.md)
- [A file that was linked during its removal lost its writes](a-file-that-was-linked-during-its-removal-lost-writes.md)
- [An open file was taken for removed when its old directory became protected](a-file-was-lost-when-its-old-directory-became-protected.md)
- [A finished restore counted as interrupted after a power cut](a-finished-restore-counted-as-interrupted.md)
- [A flipped bit passed for a torn write](a-flipped-bit-passed-for-a-torn-write.md)
- [A flood of seals starved a device that replays everything](a-flood-of-seals-starved-a-replaying-device.md)
- [Notes from two sides of a fork were called consistent](a-fork-was-called-consistent.md)
- [One exchange of notes left a fork unproven](a-fork-was-only-unproven.md)
- [A former reader kept his lock for ever](a-former-reader-kept-his-lock.md)
- [A former sweeper's trash is never emptied](a-former-sweepers-trash-is-never-emptied.md)
- [A cache that had lost the right to write gave Bazel 403](a-former-writer-gave-bazel-403.md)
- [A founder with an empty or old disk started a second history](a-founder-started-a-second-history.md)
- [A fourth node dropped the last good copy of a block](a-fourth-node-dropped-the-last-good-copy.md)
- [A fresh view had expired](a-fresh-view-had-expired.md)
- [A bucket that had reached its quota was never collected](a-full-bucket-was-never-collected.md)
- [A node with a full disk and a bad bit in an old record did not start](a-full-disk-and-an-old-bad-bit-stopped-a-node.md)
- [A full disk kept other nodes from draining](a-full-disk-kept-other-nodes-from-draining.md)
- [A full disk under the key went unreported](a-full-disk-under-the-key-went-unreported.md)
- [A full quota gave `mkdir` two winners](a-full-quota-gave-mkdir-two-winners.md)
- [A full quota refused a directory's rename, or its exchange for a file](a-full-quota-refused-a-directorys-rename-or-exchange.md)
- [A gateway lost its locks when a mount took its home](a-gateway-lost-its-locks-to-a-mount.md)
- [A gateway that started with its mount never learned of it](a-gateway-never-learned-of-its-mount.md)
- [An interrupted `get` never went on under Windows](a-get-never-went-on-under-windows.md)
- [A guest printed times in its host's zone](a-guest-printed-its-hosts-time-zone.md)
- [A guest's files got its host's group](a-guests-files-got-the-hosts-group.md)
- [A guest's `--home` replaced its host's](a-guests-flag-replaced-its-hosts-home.md)
- [A handover still left nobody to resume](a-handover-still-left-nobody-to-resume.md)
- [A healthy node said "no space left"](a-healthy-node-said-no-space-left.md)
- [A hidden reader got a rewritten log with its old length](a-hidden-reader-gets-a-log-with-its-old-length.md)
- [A holder's `fsync` succeeded as it dropped its worker's writes](a-holder-missed-its-workers-dropped-writes.md)
- [A lock's holder outlived its mount](a-holder-outlived-its-mount.md)
- [A holder's own mapped write was dropped as late](a-holders-mapped-write-was-dropped-as-late.md)
- [A holder that had lost its lock could still `put` and `rm`](a-holders-put-was-not-fenced.md)
- [A holder's second descriptor lost its write to the first](a-holders-second-descriptor-lost-its-write.md)
- [A host decided again what only its guest could know](a-host-decided-again-for-its-guest.md)
- [A host sent a failed removal much later](a-host-sent-a-failed-removal-much-later.md)
- [A hung disk left blocks short of copies](a-hung-disk-left-blocks-short-of-copies.md)
- [A hung disk stopped its node's repair, and its replacement was never used](a-hung-disk-stopped-repair.md)
- [A hung disk stopped the cluster while every node said "ready"](a-hung-disk-stopped-the-cluster.md)
- [A job blamed a copy of its home that did not exist](a-job-blamed-a-copy-of-its-home.md)
- [A job got a token from before a directory was private](a-job-got-a-token-from-before-a-private-directory.md)
- [A job's build failed beside its own upload](a-jobs-build-failed-beside-its-own-upload.md)
- [A job's close outlasted its token](a-jobs-close-outlasted-its-token.md)
- [A job's deferred changes were stranded when its token ended](a-jobs-deferred-changes-were-stranded.md)
- [A job's folder kept its token](a-jobs-folder-keeps-its-token.md)
- [A job's log of a tree began before the horizon](a-jobs-log-of-a-tree-began-before-the-horizon.md)
- [The copy of a dropped draft lacked stores through a mapping](a-kept-copy-lacked-mapped-stores.md)
- [A ledger that a node had kept was deleted for the next](a-kept-ledger-was-deleted-for-the-next.md)
- [A kept lock was downgraded after another machine had taken it](a-kept-lock-was-downgraded-after-it-was-taken.md)
- [A turn that was kept stopped all appends to a file](a-kept-turn-stopped-all-appends.md)
- [A killed backup spoilt the last good one](a-killed-backup-spoilt-the-last-good-one.md)
- [A killed client left hundreds of equal warnings](a-killed-client-left-hundreds-of-warnings.md)
- [A killed mount hung on a command that it hosted](a-killed-mount-hangs-on-its-own-guest.md)
- [A killed mount waited for its own `stat`](a-killed-mount-waited-for-its-own-stat.md)
- [A killed writer's place in a queue lapses by a count of epochs](a-killed-writers-place-lapses-by-epochs.md)
- [A lagging survivor took the history that was given up](a-lagging-survivor-took-the-abandoned-history.md)
- [A large append starved behind small ones](a-large-append-starves.md)
- [A large directory's past took a node past its memory](a-large-directorys-past-took-a-node-past-its-memory.md)
- [A large layer had to fit in one batch](a-large-layer-had-to-fit-in-one-batch.md)
- [A large listing missed a file that was closed meanwhile](a-large-listing-missed-a-file-that-was-closed.md)
- [A late answer had the whole log sent again](a-late-answer-had-the-whole-log-sent-again.md)
- [A late rename replaced a newer save](a-late-rename-replaced-a-newer-save.md)
- [A later holder adopted a worker's late page](a-later-holder-adopted-a-late-page.md)
- [A prefix with a leading slash blinded listings on MinIO](a-leading-slash-blinded-listings-on-minio.md)
- [A learner stalled after its snapshot](a-learner-stalled-after-its-snapshot.md)
- [A learner that was away took the vote](a-learner-that-was-away-took-the-vote.md)
- [A learner's save was slow after a snapshot](a-learners-save-was-slow-after-a-snapshot.md)
- [A lease answered before an update was settled](a-lease-answered-before-an-update-was-settled.md)
- [Trouble with a lease cost its holder a lock](a-lease-cost-its-holder-a-lock.md)
- [The modes for builds gave `ESTALE` below a directory with its own readers](a-leased-directory-had-no-zone.md)
- [A leaver could test guesses of new names](a-leaver-could-test-guesses-of-new-names.md)
- [A leaver whose address passed to a newcomer kept his access](a-leavers-address-passed-to-a-newcomer.md)
- [A ledger that showed no head was replaced by one of another history](a-ledger-without-a-head-was-replaced-by-another-history.md)
- [A link for one protected directory spoke for another](a-link-spoke-for-another-directory.md)
- [A browser was refused the links of the gateway's own listing](a-listings-links-were-refused.md)
- [After taking a lock, a program read zeros that nobody had written](a-lock-holder-read-zeros-past-the-end.md)
- [A lock holder's `close` failed for another program's append](a-lock-holders-close-fails-for-anothers-append.md)
- [A wait for a lock failed, for a lock that was never granted](a-lock-was-lost-before-it-was-granted.md)
- [A log of a tree failed for a path that was once private](a-log-of-a-tree-failed-for-a-path-that-was-once-private.md)
- [A log of a tree missed what happened while a parent was moved aside](a-log-of-a-tree-missed-a-parent-that-came-back.md)
- [A log rebuilds a cold directory for each version](a-log-rebuilds-a-cold-directory-for-each-version.md)
- [A long check of an update's blocks cost its writer a lock](a-long-check-cost-a-holder-its-lock.md)
- [A long lineage hid a fork, and long admissions made a note unreadable](a-long-lineage-hid-a-fork.md)
- [A long lineage hid the fork of a newcomer, or of a recovered device](a-long-lineage-hid-a-newcomers-fork.md)
- [A long read never learnt of new nodes](a-long-read-never-learnt-of-new-nodes.md)
- [A node that needed a long snapshot never caught up](a-long-snapshot-never-caught-up.md)
- [A look at a job's folder without its token lost its deferred files](a-look-without-the-token-drops-a-jobs-deferred-files.md)
- [A loss of deferred changes was forgotten after a kill](a-loss-ended-with-its-mount.md)
- [A lost lock dropped a bystander's writes](a-lost-lock-drops-a-bystanders-writes.md)
- [A holder that had lost its lock still wrote, and took others' writes with it](a-lost-lock-still-wrote.md)
- [A create in a directory whose `mkdir` was lost said "no such file"](a-lost-mkdir-gave-no-such-file.md)
- [A note of a made-up generation prevented recovery for good](a-made-up-generation-prevented-recovery.md)
- [A malformed base crashed its receiver](a-malformed-base-crashed-its-receiver.md)
- [A mapping of an older version undid another descriptor's write](a-mapping-undid-another-descriptors-write.md)
- [A mistyped move locked everybody out](a-mistyped-move-locked-everybody-out.md)
- [A mistyped move stopped a cluster of two](a-mistyped-move-stopped-a-cluster-of-two.md)
- [A mount cut off a cache's requests](a-mount-cut-off-a-caches-requests.md)
- [A mount finished no change of keys](a-mount-finished-no-change-of-keys.md)
- [A mount in an outage ended a job's cache](a-mount-in-an-outage-ended-a-jobs-cache.md)
- [A mount noted every read of a file with stale pages](a-mount-noted-every-read-of-a-stale-file.md)
- [A mount of the past let commands overtake another mount's deferred changes](a-mount-of-the-past-ended-anothers-order.md)
- [A mount saved a private file under public keys](a-mount-saved-a-private-file-under-public-keys.md)
- [A mount took writes that it could not save](a-mount-took-writes-under-a-key-that-was-kept-back.md)
- [A mount's claim silenced a cache](a-mounts-claim-silenced-a-cache.md)
- [A move was applied, and reported as failed](a-move-was-applied-and-reported-as-failed.md)
- [A moved cache forgot its promises](a-moved-cache-forgot-its-promises.md)
- [A directory that another machine had moved was listed as empty](a-moved-directory-was-listed-as-empty.md)
- [A moved file was not found in a tree of 3,000 directories](a-moved-file-was-not-found-in-a-small-tree.md)
- [A moved watch repeated its lines](a-moved-watch-repeated-its-lines.md)
- [A narrow lifecycle rule hid a growing bucket](a-narrow-lifecycle-rule-hid-a-growing-bucket.md)
- [A new device could not claim office after a restore](a-new-device-cannot-claim-after-a-restore.md)
- [A new file followed a forged directory out of a protected one, or into it](a-new-file-followed-a-forged-directory.md)
- [A new file ignored what other machines did before its first save](a-new-file-ignored-other-machines.md)
- [An open new file vanished when another machine moved its directory](a-new-file-vanished-from-a-moved-directory.md)
- [A new group inherited a thief's members](a-new-group-inherited-a-thiefs-members.md)
- [A mount's new shell saved half of a fetched file](a-new-shell-saved-half-a-fetched-file.md)
- [A root key that was newer than a private directory could not revoke a stolen laptop](a-newer-root-key-could-not-revoke.md)
- [A newer root key opened no directory](a-newer-root-key-opened-no-directory.md)
- [A node that was admitted during an exchange hid a fork](a-node-admitted-during-an-exchange-hid-a-fork.md)
- [A node cannot trust the successors of all its peers](a-node-cannot-trust-the-successors-of-all-its-peers.md)
- [A node could not start on a full disk](a-node-could-not-start-on-a-full-disk.md)
- [One node could pause a device for ever](a-node-could-pause-a-device-for-ever.md)
- [A node that was cut off from S3 kept the others from being ready](a-node-cut-from-s3-kept-the-others-unready.md)
- [A node gave its ledger away before it followed the leader](a-node-gave-a-ledger-before-it-followed-the-leader.md)
- [A node with no room for two ledgers never catches up](a-node-had-no-room-for-two-ledgers.md) (open)
- [A node ignored `MemoryHigh=`](a-node-ignored-memory-high.md)
- [After a rollback, a node that had been away served a third history](a-node-served-a-history-that-was-cut-off.md)
- [A node started without its S3](a-node-started-without-its-s3.md)
- [A node that filled its disk while catching up did not say that the history had no room](a-node-that-filled-its-disk-catching-up-did-not-say-so.md)
- [A node that had been alone was removed with the only copies](a-node-that-had-been-alone-was-removed-with-the-only-copies.md)
- [A node that missed a move never caught up](a-node-that-missed-a-move-never-caught-up.md)
- [A node that was added again after a restore never joined](a-node-that-was-added-again-never-joined.md)
- [A node that was not told of lost voters took a ledger from another history](a-node-took-another-history-without-lost.md)
- [A node voted as another](a-node-voted-as-another.md)
- [A node with another S3 prefix took blocks with it](a-node-with-another-prefix-took-blocks-with-it.md)
- [A node that got no entries stayed ready](a-node-without-entries-stayed-ready.md)
- [A node's dates crowded out a device's sightings](a-nodes-dates-crowded-out-a-devices-sightings.md)
- [A note showed the fork only to the first job that was compared](a-note-shows-the-fork-only-to-the-first-job-compared.md)
- [A note that could not be used was dropped](a-note-that-could-not-be-used-was-dropped.md)
- [A panic in a request was answered with EIO, and left no trace](a-panic-was-answered-with-eio.md)
- [Devices tried the nodes of a cut-off rack one after another](a-partition-of-a-rack-stalled-devices.md)
- [a-pause-as-long-as-the-wait](a-pause-as-long-as-the-wait.md): why a distant copy of a home starved.
- [A planted bug was no longer planted](a-planted-bug-was-no-longer-planted.md)
- [A private directory with files could be opened to everyone](a-private-directory-was-opened-with-its-files.md)
- [A protection hid its neighbours](a-protection-hid-its-neighbours.md)
- [A purge and missing indexes](a-purge-and-missing-indexes.md)
- [A purge did not reach a former bucket, a shared one, or a disk that came back](a-purge-did-not-reach-some-places.md)
- [A purge left refused saves, and was undone by a restore](a-purge-left-refused-saves.md)
- [A purge missed versions, or gave up](a-purge-missed-versions.md)
- [A purge never ended beside a busy file, and gave up on a long history](a-purge-never-ended.md)
- [A purge raced with saves](a-purge-raced-with-saves.md)
- [A purge trusted a lagging node's horizon](a-purge-trusted-a-lagging-nodes-horizon.md)
- [With S3, a purge trusted sweeps that had left its versions](a-purge-trusted-sweeps-that-left-its-versions.md)
- [A descriptor of a purged version could not truncate its file](a-purged-version-could-not-be-truncated.md)
- [A quota does not bound the disks](a-quota-does-not-bound-the-disks.md)
- [A read that failed was taken for damage](a-read-error-taken-for-damage.md)
- [A read in one of two zones can end in an alarm](a-read-in-one-of-two-zones-ends-in-an-alarm.md)
- [A read of a purged file hung](a-read-of-a-purged-file-hung.md)
- [A reader of a shared log got some lines twice and others never](a-reader-got-appends-that-moved.md)
- [A reader still got appends that moved, if they came in parts](a-reader-got-parts-that-moved.md)
- [A reader of a shared log got half a record](a-reader-of-a-log-got-half-a-record.md)
- [A reader saw a deferred append that then moved](a-reader-saw-a-deferred-append-that-moved.md)
- [A reader's leases kept a linked file from being saved](a-readers-leases-kept-a-linked-file-from-being-saved.md)
- [A copy of a home that only read starved its twin](a-reading-copy-starved-its-twin.md)
- [A rebuild refused a node that its own ledger did not list](a-rebuild-refused-an-unlisted-node.md)
- [A rebuild with no voter can lack small files](a-rebuild-with-no-voter-can-lack-small-files.md)
- [A rebuilt ledger could not be patched in its turn](a-rebuilt-ledger-could-not-be-patched.md)
- [A receipt stood for an object that was not there](a-receipt-stood-for-an-object-that-was-not-there.md)
- [A recovered device used its counters again, and left a fork unproven](a-recovered-device-used-its-counters-again.md)
- [A recovery key had no passphrase](a-recovery-key-had-no-passphrase.md)
- [A refused claim spoilt its home](a-refused-claim-spoilt-its-home.md)
- [A refused unlock left a lock that outlived its process](a-refused-unlock-leaked-a-lock.md)
- [A test counted on a refused upload having ended](a-refused-upload-that-went-on.md)
- [A refused write was read back](a-refused-write-was-read-back.md)
- [A removal in parts went on after its lock was lost](a-removal-in-parts-lost-its-fence.md)
- [A removal in parts went by its path](a-removal-in-parts-went-by-path.md)
- [A removed file gave ESTALE once its directory was private](a-removal-was-not-found-under-new-keys.md)
- [Removing a node lost a saved block that waited in its trash](a-removed-node-took-its-trash-along.md)
- [A removed node's key can raise lasting alarms](a-removed-nodes-key-raises-alarms.md)
- [A rename between two links of one file got ESTALE](a-rename-between-two-links-got-estale.md)
- [A delete that a gateway repeated removed a live block](a-repeated-delete-removes-a-live-block.md)
- [A repeated handover spoiled the history](a-repeated-handover-spoiled-the-history.md)
- [A repeated `login --revoke` did not finish the first](a-repeated-login-revoke-did-nothing.md)
- [After a kill, write-back guessed whether its last batch had applied](a-replay-guessed-whether-a-batch-applied.md)
- [A leader that was still applying its log stalled all saves](a-replaying-leader-stalled-saves.md)
- [A node with a new disk barely gained on a busy cluster](a-replaying-node-barely-gained-on-the-log.md)
- [A restarted listener forgot a fork](a-restarted-listener-forgot-a-fork.md)
- [A restarted node began to collect garbage too early](a-restarted-node-collected-garbage-too-early.md)
- [A restore dropped blocks after nodes were added](a-restore-dropped-blocks-after-nodes-were-added.md)
- [A restore filled a small disk](a-restore-filled-a-small-disk.md)
- [A restore left out the blocks of retired nodes](a-restore-left-out-retired-nodes-blocks.md)
- [A restore took away what it could not bring back](a-restore-took-what-it-could-not-bring-back.md)
- [A restore under a running sync counted as edits](a-restore-under-a-running-sync-counted-as-edits.md)
- [A restored cluster was dead after nodes had moved](a-restore-was-dead-after-nodes-had-moved.md)
- [A restore without membership files left out blocks](a-restore-without-membership-left-out-blocks.md)
- [A restore wrote to its backup](a-restore-wrote-to-its-backup.md)
- [A restored copy swept an idle cluster's bucket](a-restored-copy-swept-an-idle-clusters-bucket.md)
- [A restored directory had the inode number of the one that was moved aside](a-restored-directory-shared-an-inode-number.md)
- [A `resume` hid a fork from one exchange](a-resume-hid-a-fork-from-one-exchange.md)
- [A retired directory's past became unreadable](a-retired-directorys-past-became-unreadable.md)
- [A revoked device blamed the servers](a-revoked-device-blamed-the-servers.md)
- [A revoked device read later enrolments](a-revoked-device-read-later-enrolments.md)
- [A revoked job's mount still opened files](a-revoked-jobs-mount-still-opened-files.md)
- [A revoked key could introduce a node](a-revoked-key-could-introduce-a-node.md)
- [A revoked key opened new files](a-revoked-key-opened-new-files.md)
- [A colleague with a revoked administrator's key raised a false alarm](a-revoked-key-raised-a-false-alarm.md)
- [A newcomer who was revoked while he signed on could sign on again](a-revoked-newcomer-joined-the-group.md)
- [A rewrite that lost races fell ever further behind](a-rewrite-fell-ever-further-behind.md)
- [A log that was rewritten was read with its new bytes and its old length](a-rewritten-log-was-read-with-its-old-length.md)
- [A founder whose disk was rolled back began an empty history](a-rolled-back-founder-began-again.md)
- [A rotated log was no longer followed](a-rotated-log-was-no-longer-followed.md)
- [One rotten block held up a node's start for minutes](a-rotten-block-held-up-a-nodes-start.md)
- [A rotten epoch stopped a restore](a-rotten-epoch-stopped-a-restore.md)
- [A salvage restarted a node that was well again](a-salvage-restarted-a-healthy-node.md)
- [A save reused a damaged block](a-save-reused-a-damaged-block.md)
- [A save that could never apply was proposed without end](a-save-that-could-never-apply-was-proposed-without-end.md)
- [A save was refused after the disks had room again](a-save-was-refused-after-the-disks-had-room-again.md)
- [A scenario took ports that were in use](a-scenario-took-ports-that-were-in-use.md)
- [A scratch rule made a linked file unwritable](a-scratch-rule-made-a-linked-file-unwritable.md)
- [A second condition replaced the first](a-second-condition-replaced-the-first.md)
- [A rebuild that was run again said only "EOF"](a-second-rebuild-said-only-eof.md)
- [A second restore gave no alarm](a-second-restore-gave-no-alarm.md)
- [A second restore reused the cluster's id](a-second-restore-reuses-an-id.md)
- [A second try through an inherited descriptor appended twice](a-second-try-on-one-descriptor-appended-twice.md)
- [A log that another machine had appended to kept its old end for some readers](a-shared-log-kept-its-old-end.md)
- [A shortened retention turned a fast clock into tampering](a-shortened-retention-turned-a-fast-clock-into-tampering.md)
- [An append with `O_SYNC` that the kernel shortened was not saved](a-shortened-synchronous-append-was-not-saved.md)
- [Whoever was shut out of a directory lost its snapshots](a-shut-out-reader-lost-his-snapshots.md)
- [A size that was set before a range lock cut off another machine's range](a-size-set-before-a-lock-cut-anothers-range.md)
- [A slow dial spoke to a moved node's old address](a-slow-dial-spoke-to-a-moved-nodes-old-address.md)
- [A slow disk stopped a device from listing ahead](a-slow-disk-stopped-listing-ahead.md)
- [A slow handshake kept nodes apart, and a clogged link was kept](a-slow-handshake-kept-nodes-apart.md)
- [A slow line stopped a device for good](a-slow-line-stopped-a-device.md)
- [A slow link failed a cache's upload at its end](a-slow-link-failed-a-caches-upload.md)
- [A slow node never caught up](a-slow-node-never-caught-up.md)
- [A slow rescue called blocks lost](a-slow-rescue-called-blocks-lost.md)
- [A slow upload lost its first blocks](a-slow-upload-lost-its-blocks.md)
- [A large pool that starts slowly is refused](a-slowly-starting-pool-is-refused.md)
- [A small note could fill its reader's memory](a-small-note-filled-its-readers-memory.md)
- [A snapshot was removed after its lock was lost](a-snapshot-went-after-its-lock-was-lost.md)
- [A `--stale` mount changed, removed and locked by an old view](a-stale-mount-acted-on-an-old-view.md)
- [Under `--stale`, opening a hard-linked file could fail](a-stale-open-of-a-linked-file-fails.md)
- [A removal on a stale mount gave a lock two holders](a-stale-unlink-gave-a-lock-two-holders.md)
- [A stale view chose the file that was changed or locked](a-stale-view-chose-files.md)
- [Under `--stale`, a file that existed could not be opened for writing](a-stale-view-hid-a-file-from-a-writer.md)
- [A stale view led changes and locks to the wrong file](a-stale-view-led-changes-to-the-wrong-file.md)
- [Under `--stale`, a later write showed before an earlier one](a-stale-view-outlived-a-newer-open.md)
- [A stale view outlived a sleep](a-stale-view-outlived-a-sleep.md)
- [A stand-in passed for a true name](a-stand-in-passed-for-a-true-name.md)
- [`stat` missed another machine's `chmod` while a second program looked at the file](a-stat-missed-another-machines-chmod.md)
- [A call for its status panicked a node that was replacing its ledger](a-status-call-panicked-a-node-that-was-replacing-its-ledger.md)
- [Undraining a node that had just stopped gave it a vote](a-stopped-node-was-made-a-voter.md)
- [A stopping leader gave up too soon](a-stopping-leader-gave-up-too-soon.md)
- [A stopping node read its closed ledger](a-stopping-node-read-its-closed-ledger.md)
- [A store that had lost its quorum was not named, and free space was miscounted](a-store-without-a-quorum-was-not-named.md)
- [A test's stranger shared a run queue with its victims](a-stranger-shared-its-victims-run-queue.md)
- [A stream replaced a file that was named as a directory, and `get` did not sync](a-stream-replaced-a-file-named-as-a-directory.md)
- [A survivor blamed the lost nodes for a voter whose log had parted](a-survivor-blamed-the-lost-for-a-parted-log.md)
- [A lagging survivor did not wait for the node with the true history](a-survivor-did-not-wait-for-the-true-history.md)
- [A survivor followed a voter of another history](a-survivor-followed-a-voter-of-another-history.md)
- [A survivor took a ledger from another history](a-survivor-took-a-ledger-from-another-history.md)
- [A survivor turned away a node that was added later](a-survivor-turned-away-a-later-node.md)
- [A survivor with no ledger took one from a leader of another history](a-survivor-with-no-ledger-trusted-its-leader.md)
- [A suspended command hung all others in silence](a-suspended-host-hung-others-in-silence.md)
- [A sweep freed a file whose index was away](a-sweep-freed-a-file-whose-index-was-away.md)
- [A sync deleted before it found that a directory could not go](a-sync-deleted-before-it-met-an-excluded-file.md)
- [A synced file got the group of the folder's top](a-synced-file-got-the-wrong-group.md)
- [A test of the log gave up on saves that were only slow](a-test-gave-up-on-slow-saves.md)
- [A test raced with a retention of one second](a-test-raced-with-a-retention-of-one-second.md)
- [A thief who filled the policy made every home unreadable](a-thief-filled-the-policy.md)
- [A thief hid a device behind an appointment](a-thief-hid-a-device-behind-an-appointment.md)
- [A thief hid an administrator's device behind another device](a-thief-hid-an-administrator-behind-another-device.md)
- [A thief stopped devices from swapping notes by revoking one](a-thief-stopped-gossip-by-revoking.md)
- [A thief's anchor outlived his revocation](a-thiefs-anchor-outlived-his-revocation.md)
- [A timed-out wait counted as an answer](a-timed-out-wait-counted-as-an-answer.md)
- [A trail called a stale note "forked"](a-trail-called-a-stale-note-forked.md)
- [A transfer deleted before it had copied](a-transfer-deleted-before-it-had-copied.md)
- [A transfer overwrote a newer file](a-transfer-overwrote-a-newer-file.md)
- [A truncation after a failed write was ignored](a-truncation-after-a-failed-write-was-ignored.md)
- [A truncation yielded to its own deferred write](a-truncation-yielded-to-its-own-deferred-write.md)
- [A twin voided a save in the queue](a-twin-voided-a-save-in-the-queue.md)
- [A user can stall a device through its spot checks](a-user-can-stall-a-device-through-its-spot-checks.md)
- [One user starved a device that accepts no vouches](a-user-starved-a-replaying-device.md)
- [A version that had been read was followed by an older one](a-version-that-was-read-went-back.md)
- [A versioned bucket kept purged blocks](a-versioned-bucket-kept-purged-blocks.md)
- [A very deep symlink escaped the check](a-very-deep-symlink-escaped-the-check.md)
- [A view listed a large directory for every `stat`](a-view-listed-a-large-directory-for-every-stat.md)
- [A voter with another history was elected](a-voter-with-another-history-was-elected.md)
- [A waiter that wrote nothing undid the holder's truncation](a-waiter-that-wrote-nothing-undoes-the-holders-truncation.md)
- [A `watch` that had given way to a mount asked for its passphrase again](a-watch-asked-for-its-passphrase-again.md)
- [A watch kept its home from being mounted](a-watch-keeps-its-home-from-being-mounted.md)
- [A watcher missed writes through outside hard links](a-watcher-missed-writes-through-outside-links.md)
- [A WebDAV lock could be passed](a-webdav-lock-could-be-passed.md)
- [A WebDAV lock refused its holder, and outlived its file](a-webdav-lock-refused-its-holder.md)
- [A wiped node never found peers that had moved or been replaced](a-wiped-node-lost-its-peers.md)
- [A write at a forgotten end overwrote an append](a-write-at-a-forgotten-end-overwrote-an-append.md)
- [A write before a `flock` erased the next holder's](a-write-before-a-flock-erased-the-next-holders.md)
- [a-write-follows-the-last-lock](a-write-follows-the-last-lock.md): superseded with it.
- [A write to a sparse file undid another machine's `setxattr`](a-write-undid-anothers-setxattr.md)
- [A write with `RWF_NOAPPEND` is appended (partly fixed)](a-write-with-noappend-is-appended.md)
- [A zone got two of four votes](a-zone-got-two-of-four-votes.md)
- [A zone kept a quorum of its own](a-zone-kept-a-quorum-of-its-own.md)
- [A zone on old disks served its old history](a-zone-on-old-disks-served-its-old-history.md)
- [A newcomer read the past of a private directory through a zone inside it](a-zones-keys-ignored-the-zones-above.md)
- [No device could catch up on more amendments than a message holds](amendments-outgrew-a-message.md)
- [An added node hides a fork from an appeal](an-added-node-hides-a-fork-from-an-appeal.md)
- [An alarm reached nobody](an-alarm-reached-nobody.md)
- [An amendment that all nodes lose](an-amendment-that-all-nodes-lose.md)
- [An append overwrote lines after the kernel had evicted the file's inode](an-append-overwrote-lines-after-an-eviction.md)
- [An append was dropped with a lock, and no call failed](an-append-was-dropped-with-a-lock-unreported.md)
- [An audit panicked on a device whose first contact raised an alarm](an-audit-panicked-on-a-new-device.md)
- [An earlier refusal went unsaid](an-earlier-refusal-went-unsaid.md)
- [An earlier unlock released the next holder's lock](an-earlier-unlock-released-the-next-lock.md)
- [A home of 0cdb90b was called damaged](an-early-home-was-called-damaged.md)
- [An edit erased an append of exactly 4 GiB](an-edit-erased-an-append-of-4-gib.md)
- [An emptied disk was called refilled while a silent node had its blocks](an-emptied-disk-was-ready-too-soon.md)
- [An emptied object counted as whole](an-emptied-object-counted-as-whole.md)
- [An empty epoch meant the present](an-empty-epoch-meant-the-present.md)
- [An empty ledger displaced the one that was set aside](an-empty-ledger-displaced-the-one-set-aside.md)
- [An update that changed nothing passed a lost lock](an-empty-update-passed-a-lost-lock.md)
- [An ended token looked like an outage](an-ended-token-looked-like-an-outage.md)
- [An exec could wait for its own failed close](an-exec-could-wait-for-its-own-failed-close.md)
- [An expired vouch hung every start](an-expired-vouch-hung-every-start.md)
- [An idle mount lost its cluster](an-idle-mount-lost-its-cluster.md)
- [An entry with an impossible owner could not be removed through a mount](an-impossible-owner-defeated-rm.md)
- [An interrupted `put` saved half a stream](an-interrupted-put-saved-half-a-stream.md)
- [An interrupted restore served an empty history](an-interrupted-restore-served-an-empty-history.md)
- [An interrupted revocation left no sign](an-interrupted-revocation-left-no-sign.md)
- [An interrupted `rm` on a mount removed newer work much later](an-interrupted-rm-removed-newer-work.md)
- [An update was saved on an old check of its blocks](an-old-check-passed-for-lost-blocks.md)
- [An old client called an upgrade tampering](an-old-client-called-an-upgrade-tampering.md)
- [An old disk became ready too soon](an-old-disk-became-ready-too-soon.md)
- [A bind-mounted file stayed stale for a hidden program, or after a `stat` by its own path](an-old-lookup-kept-a-bind-mounted-file-stale.md)
- [An old program that was started once lost large files](an-old-program-spoilt-the-packs.md)
- [A `--stale` mount served a fork after its alarm](an-old-view-was-served-after-an-alarm.md)
- [An `open` missed another machine's append while a program here was appending](an-open-missed-an-append-beside-a-local-appender.md)
- [An open with no lookup mixed a mapping's pages into another machine's version](an-open-mixed-a-mapping-with-another-version.md)
- [an-open-took-itself-for-a-reader](an-open-took-itself-for-a-reader.md): why a write for the end failed by chance.
- [An orphan without the lock's descriptor was not fenced (partly fixed)](an-orphan-without-the-descriptor-is-not-fenced.md)
- [an-overtaken-rewrite-is-ordered-first](an-overtaken-rewrite-is-ordered-first.md): superseded, since it could lose a write.
- [An unattended job can succeed on a branch that is thrown away](an-unattended-job-can-be-discarded.md)
- [An unattended job's note, or a copied home's, did not prove its fork](an-unattended-jobs-note.md)
- [A dirty page with no change in it crashed the mount](an-unchanged-mapped-page-crashed-the-mount.md)
- [A node that was put back after draining was ready without its blocks](an-undrained-node-was-ready-without-its-blocks.md)
- [A mount took an unknown outcome for a refusal](an-unknown-outcome-taken-for-a-refusal.md)
- [An unlock of one range overtook an update](an-unlock-of-one-range-overtook-an-update.md)
- [A pack that could not be read counted as handed over](an-unreadable-pack-counted-as-handed-over.md)
- [An update landed under a kept lock's next owner](an-update-landed-under-a-kept-locks-next-owner.md)
- [An update that was signed again lost its caller, its tag and its age](an-update-that-was-signed-again-lost-its-caller.md)
- [An update whose blocks took long stopped its device for good](an-updates-blocks-stopped-its-device.md)
- [An upgrade could not read old leases](an-upgrade-could-not-read-old-leases.md)
- [An upgraded cluster takes its own record in S3 for another's](an-upgraded-cluster-takes-its-record-for-anothers.md)
- [An upload to a slow S3 store failed after ten seconds](an-upload-to-a-slow-store-failed.md)
- [Another machine's append landed inside one writev](anothers-append-lands-inside-one-writev.md)
- [An append after fallocate erased another machine's](append-after-fallocate-erases-anothers-append.md)
- [Appends were dropped for a file that could not be found](appends-dropped-for-a-file-that-was-not-found.md)
- [Two appends in parts waited for each other, and were torn](appends-in-parts-waited-for-each-other.md)
- [Appends overwrote lines after a truncating `open`](appends-overwrote-lines-after-a-truncating-open.md)
- [An append's timer saved half a rewrite](appends-timer-saves-half-a-rewrite.md)
- [Appends to a new file replaced those of another machine](appends-to-a-new-file-replaced-another-machines.md)
- [Deferred appends to a rotated log wedged the queue](appends-to-a-rotated-log-wedged-the-queue.md)
- [Appends were torn while a mount held 256 locks](appends-were-torn-beside-256-locks.md)
- [Extended attributes were lost, or shown out of order](attributes-were-saved-as-a-set.md)
- [Backdated updates defeat a timeout](backdated-updates-defeat-a-timeout.md)
- [Backups and restores miscounted their blocks](backups-miscounted-their-blocks.md)
- [A pause of the servers failed a Bazel build](bazel-fails-after-a-pause-of-the-servers.md)
- [Saves were refused for an hour after a further disk had room](blocks-stayed-beside-the-log-for-an-hour.md)
- [The cache missed a blob that it had just stored](cache-misses-a-blob-that-was-stored-again.md)
- [The manual put `cache serve` on a fixed port](cache-serve-on-a-fixed-port.md)
- [The caches served devices that might no longer read](caches-served-former-readers.md)
- [Changes to a home were lost](changes-to-a-home-were-lost.md)
- [Changes to a hard-linked file went by a name that another machine had removed](changes-went-by-a-removed-name.md)
- [CI's checks could pass on nothing, and a slow machine failed them](checks-that-could-pass-on-nothing.md)
- [Bytes that the servers chose ended a note, and killed a torn journal](chosen-bytes-ended-a-note.md)
- [CI failed on a busy host](ci-failed-on-a-busy-host.md)
- [A close confirmed a mapping whose pages were refused](close-confirms-a-mapping-whose-pages-were-refused.md)
- [Collection ended with the last scratch rule](collection-ended-with-the-last-scratch-rule.md)
- [Commands on one home deadlocked](commands-on-one-home-deadlocked.md)
- [`compare` gave up while the servers were answering](compare-gave-up-while-servers-answered.md)
- [Two calls confirmed what was not saved yet](confirmed-writes-that-were-not-saved-yet.md)
- [Correcting a prefix lost its blocks](correcting-a-prefix-lost-its-blocks.md)
- [A container's cover went unless root ran the mount on the host](covers-are-read-from-proc.md)
- [Bad bits near the ends of two logs stopped the cluster](damage-near-the-end-of-two-logs-stopped-the-cluster.md)
- [Trouble with old records of the log lost newer ones](damage-to-old-records-lost-new-ones.md)
- [Dead devices' pins pile up](dead-devices-pins-pile-up.md)
- [Deferred changes made a mount list all of a large directory](deferred-changes-made-a-listing-whole.md)
- [Detaching a directory took all of it in memory](detaching-a-directory-took-all-of-it-in-memory.md)
- [Devices that turned each other away missed their fork](devices-that-turned-each-other-away-missed-their-fork.md)
- [A lock on a directory excludes no other machine](directory-locks-reach-no-mount.md)
- [A directory's rename published a dropped file](directory-rename-publishes-a-dropped-file.md)
- [`..` and `getcwd` do not follow another machine's rename](dot-dot-reaches-no-mount.md)
- [Draining a lost zone ended the protection of zones](draining-a-lost-zone.md)
- [Dropped process events misled the mount, and cost it memory](dropped-process-events-misled-the-mount.md)
- [du dropped a final slash](du-dropped-a-final-slash.md)
- [Du merged two names](du-merged-two-names.md)
- [An edit failed for a stranger's unlock and a rename](edit-fails-for-a-strangers-unlock-and-a-rename.md)
- [An edit failed for a stranger's unlock](edit-fails-for-a-strangers-unlock.md)
- [An edit was laid over an unrelated rewrite](edit-is-laid-over-an-unrelated-rewrite.md)
- [Ended tokens kept a user from making any](ended-tokens-keep-a-user-from-making-any.md)
- [Endorsements hid two forks](endorsements-hid-two-forks.md)
- [Epochs that every node has lost stop backups and new nodes](epochs-that-all-had-lost-stopped-backups.md) (open: a fix was undone)
- [Two bad bits and a replaced disk left no node with a ledger](every-node-gave-up-its-ledger.md)
- [Failed reads and a failed fstat ended a node](failed-reads-ended-a-node.md)
- [Entries with false names could not be seen or removed](false-names-could-not-be-removed.md)
- [A fast clock hid tokens that still worked](fast-clock-hides-working-tokens.md)
- [An fchmod created a dropped file, empty](fchmod-creates-a-dropped-file-empty.md)
- [Symlinks that `get` had fetched were still followed](fetched-symlinks-were-still-followed.md)
- [Files were saved under a key that only a thief could grant](files-were-saved-under-a-thiefs-key.md)
- [A follower read an append that was refused](follower-reads-an-append-that-was-refused.md)
- [Two things that a colleague can still do](former-readers-and-hard-links.md)
- [Founders on empty disks began a second history](founders-on-empty-disks-began-a-second-history.md)
- [Four flooders met only the ration](four-flooders-meet-only-the-ration.md)
- [`Client.FS` opened the wrong file behind a symlink](fs-opened-the-wrong-file-behind-a-symlink.md)
- [`ftruncate` cut off what another machine wrote later in its own range](ftruncate-cut-another-machines-range.md)
- [An ftruncate zeroed another machine's append](ftruncate-zeroes-anothers-append.md)
- [Fuzzing the commands with a hostile writer's entries](fuzzing-the-commands.md)
- [`get --delete` deleted a file that was saved ahead of its walk](get-deleted-a-file-that-was-saved-ahead-of-it.md)
- [`get --delete` removed a file that was saved during the transfer](get-deleted-a-file-that-was-saved-meanwhile.md)
- [`get -r` fetched nothing into a shared folder](get-fetched-nothing-into-a-shared-folder.md)
- [`get` followed a colleague's symlink](get-followed-a-colleagues-symlink.md)
- [A holder that had lost its lock overwrote a file with `forkguard get`](get-into-a-mount-was-not-fenced.md)
- [Get left a directory read-only](get-left-a-directory-read-only.md)
- [`get -r` named a purged file by its last name alone](get-named-a-purged-file-without-its-path.md)
- [Get took a file for a FIFO](get-took-a-file-for-a-fifo.md)
- [Get worked in another directory](get-worked-in-another-directory.md)
- [F_GETLK called a held lock free](getlk-calls-a-held-lock-free-on-a-file-that-two-created.md)
- [`F_GETLK` reported a kept lock after a rename](getlk-reported-a-kept-lock-after-a-rename.md)
- [A forked `go build` under a countersigned token succeeded, and so did its retry](go-build-succeeds-on-a-fork-under-a-countersigned-token.md)
- [`cache go` published a damaged output](go-cache-publishes-a-damaged-output.md)
- [`cache go` put back an entry that had been removed](go-cache-put-back-a-removed-entry.md)
- [Going back to an old program rewrote the history](going-back-to-an-old-program-rewrote-the-history.md)
- [Guessing why a block is absent](guessing-why-a-block-is-absent.md)
- [A guest's command used its host's files, and ended with it in silence](guests-used-the-hosts-files.md)
- [`restore --version` wrote through hard links, and `watch` missed a write through one](hard-links-in-restore-and-watch.md)
- [Reading a file's first line failed a writer's next write](head-of-a-file-fails-a-writers-next-write.md)
- [History was wrong across a change of readers](history-was-wrong-across-a-change-of-readers.md)
- [A holder did not see its own write](holder-does-not-see-its-own-write.md)
- [The holder of a lock file that two had created was not fenced after a kill](holder-of-a-lock-file-that-two-created-is-not-fenced-after-a-kill.md)
- [A holder's second descriptor loses its write to the first](holders-second-descriptor-loses-its-write-to-the-first.md)
- [Honest nodes served false vouches](honest-nodes-served-false-vouches.md)
- [`log` and `audit` called honest servers tampering](honest-servers-were-called-tampering.md)
- [Honest servers were framed, and lying ones spoiled the evidence](honest-servers-were-framed.md)
- [A job that came back never learned of its applied save](job-back-from-an-outage-blames-a-node-for-its-applied-save.md)
- [A job could not wait for a lock](job-cannot-wait-for-a-lock.md)
- [A job lost all its directories with its token's first](job-loses-all-directories-with-its-tokens-first.md)
- [A job that was paused during a `rekey` was told to make a new token](job-paused-during-a-rekey-is-told-to-make-a-new-token.md)
- [A job read files that were removed before its token was made](job-reads-a-file-that-was-removed-before-its-token.md)
- [A job removed one of its token's directories](job-removes-one-of-its-tokens-directories.md)
- [Jobs worked where their token's maker no longer could](job-works-where-its-maker-is-shut-out.md)
- [A job's forbidden write to a linked file failed only at `close`](jobs-forbidden-write-to-a-linked-file-opens.md)
- [Tokens got no new keys after an interrupted change, or once their maker read again](jobs-get-no-keys-after-an-interrupted-revocation.md)
- [A job's `log` failed once its directory had got its readers again](jobs-log-fails-once-its-directory-got-its-readers-again.md)
- [A job's `restore` erased its directory's extended attributes](jobs-restore-erases-its-directorys-attributes.md)
- [A job's mount with `--stale` or `--at` was refused its own directory](jobs-stale-mount-is-refused-its-own-directory.md)
- [A job's `watch` printed `/?/?/name`, or ended at a rename](jobs-watch-cannot-spell-its-own-directory.md)
- [`join` gave a running mount no new servers](join-gave-a-running-mount-no-new-servers.md)
- [Keys that nobody was granted](keys-that-nobody-was-granted.md)
- [Large rules blocked a thief's revocation](large-rules-blocked-a-revocation.md)
- [Large rules blocked the new keys of a revocation](large-rules-blocked-new-keys.md)
- [The largest requests exceed a small node's memory](largest-requests-exceed-a-small-nodes-memory.md)
- [A late close moved a file's times backwards](late-close-moves-times-backwards.md)
- [A late close undid a chmod on its own mount](late-close-undoes-a-chmod-on-its-own-mount.md)
- [A late truncation erased an append that followed another](late-truncation-erases-an-append-that-followed-another.md)
- [Two ledgers with different bad blocks gave no snapshot](ledgers-with-different-bad-blocks-gave-no-snapshot.md)
- [Links in protected directories grew a full tree](links-grew-a-full-tree.md)
- [After a `resume`, listeners missed forked jobs](listener-misses-jobs-that-are-kept-before-a-resume.md)
- [A locked edit landed in another version than it had read](locked-edit-lands-in-another-version-than-it-read.md)
- [Locks, and the largest file, were refused needlessly](locks-and-a-large-file-were-refused-needlessly.md)
- [A log at its quota could not be rotated](log-at-its-quota-cannot-be-rotated.md)
- [`log` of a job's file said TAMPERING once its save was cold](log-of-a-jobs-file-in-cold-history-says-tampering.md)
- [A reader of a log missed its truncation](log-reader-that-rereads-never-sees-a-truncation.md)
- [Lost cold history spoils earlier states](lost-cold-history-spoils-earlier-states.md)
- [`--lost` did nothing while the lost voter was being removed](lost-did-nothing-during-a-removal.md)
- [Lost history hid which files were lost](lost-history-hid-which-files-were-lost.md)
- [Lost history stopped saving again](lost-history-stopped-saving-again.md)
- [Lost output was not an error, and the walk-through failed](lost-output-was-not-an-error.md)
- [Many locks on one file refuse locks that conflict with nothing](many-locks-on-one-file-are-refused.md)
- [Many snapshots kept a node from stopping or counting](many-snapshots-kept-a-node-from-stopping.md)
- [A mapped write under a lost lock failed no call](mapped-write-under-a-lost-lock-fails-no-call.md)
- [Mapped writes after close were dropped](mapped-writes-after-close-are-dropped.md)
- [A mapping of the size that stat gave got SIGBUS](mapping-of-the-size-that-stat-gave-gets-sigbus.md)
- [A move in a busy cluster of two applies, and exits with 3](move-in-a-busy-cluster-of-two-is-applied-and-exits-with-3.md)
- [`munmap` saved nothing while another descriptor was open for writing](munmap-saved-nothing-beside-an-idle-writer.md)
- [Names could still deceive a terminal](names-could-still-deceive-a-terminal.md)
- [Needless refusals](needless-refusals.md)
- [A new file overwrote what was renamed into its place](new-file-overwrites-what-was-renamed-into-place.md)
- [New nodes were ready with no blocks](new-nodes-were-ready-with-no-blocks.md)
- [Newcomers and copies of a home swapped no notes over the network](newcomers-and-twins-swapped-no-notes.md)
- [The log stalled because no node had a snapshot](no-node-had-a-snapshot.md)
- [Nobody could resume after a change of administrator](nobody-could-resume-after-a-change-of-administrator.md)
- [Nobody got past the loss of a backup's last epochs](nobody-gets-past-a-backups-last-epochs.md)
- [A node with a new disk exceeded its memory](node-with-a-new-disk-exceeds-its-memory.md)
- [Nodes were removed with the only copies of some blocks](nodes-were-removed-with-the-only-copies.md)
- [`note` waited behind a stalled command](note-waits-behind-a-stalled-command.md)
- [Notes could not prove their policy, and forks hid behind that](notes-could-not-prove-their-policy.md)
- [Some forks raise no alarm, and some stolen keys raise a false one](notes-that-a-thief-could-have-written.md)
- [Bad bits in old records of two logs stopped the cluster](old-damage-in-two-logs-stopped-the-cluster.md)
- [Old states each kept a copy of a huge directory](old-states-each-kept-a-copy-of-a-huge-directory.md)
- [One colleague could swell a device's floors without bound](one-colleague-swelled-the-floors.md)
- [One conflict in a replay dropped other directories' changes](one-conflict-dropped-other-directories.md)
- [One descriptor read parts of two versions](one-descriptor-read-two-versions.md)
- [One entry ended a transfer](one-entry-ended-a-transfer.md)
- [One entry stopped a whole restore](one-entry-stopped-a-restore.md)
- [One entry stopped a whole sync, or failed for ever](one-entry-stopped-a-whole-sync.md)
- [One failed sync of a pack stopped a node for good](one-failed-sync-stopped-a-node.md)
- [One fast clock ends tokens while a node is down](one-fast-clock-ends-tokens-while-a-node-is-down.md)
- [One full disk was filled to the end by small files](one-full-disk-was-filled-to-the-end.md)
- [One garbled file ended `get -r`](one-garbled-file-ended-a-fetch.md)
- [One impossible entry ended a `restore`](one-impossible-entry-ended-a-restore.md)
- [One impossible symlink ended a whole `get -r`](one-impossible-symlink-ended-a-fetch.md)
- [One node that could not reach S3 had saves ordered as void](one-node-cut-from-s3-voided-saves.md)
- [One node that claimed every block failed every large save](one-node-fails-every-large-save.md)
- [One node hid a resume](one-node-hid-a-resume.md)
- [One node kept a device from the others, or failed its audit](one-node-kept-a-device-from-the-others.md)
- [One open file became two inside a mount](one-open-file-became-two.md)
- [One slow clock let an expired token write](one-slow-clock-lets-an-expired-token-write.md)
- [One subdirectory refused a whole restore](one-subdirectory-refused-a-whole-restore.md)
- [One trace took gigabytes](one-trace-took-gigabytes.md)
- [Only its maker's client held a token to a year](only-its-maker-held-a-token-to-a-year.md)
- [Only the leader told of moves](only-the-leader-told-of-moves.md)
- [An open that read nothing failed a writer's next write](open-that-reads-nothing-fails-a-writers-next-write.md)
- [One refused upload evicted a whole cache](other-files-empty-the-build-cache.md)
- [Other mounts on the machine slowed lookups](other-mounts-slowed-each-lookup.md)
- [Outdated tags denied a path that exists](outdated-tags-denied-a-path-that-exists.md)
- [Outsiders forged a protected file through an ID, a lease or a stray leaf](outsiders-forged-a-protected-file.md)
- [An overload with short deadlines confirmed no save](overload-with-short-deadlines-confirms-no-save.md)
- [`Overwrite: f` replaced the destination](overwrite-f-in-small-letters-replaced.md)
- [A user's own symlink was taken for its fetched copy](own-symlink-is-taken-for-its-fetched-copy.md)
- [Pages were read ahead in a ledger that had closed](pages-were-read-ahead-in-a-closed-ledger.md)
- [A presized rewrite was mixed with another version](presized-rewrite-is-mixed-with-anothers-version.md)
- [`ProbeIn` gave a directory's old link count](probe-in-gave-an-old-link-count.md)
- [Protecting a directory ended a `watch`](protecting-a-directory-ended-a-watch.md)
- [`put` and `sync` could save zeros on macOS](put-could-save-zeros-on-macos.md)
- [Put deleted the original of a lost copy](put-deleted-the-original-of-a-lost-copy.md)
- [`put -r` gave a colleague's file a directory's mode](put-gave-a-file-a-directorys-mode.md)
- [`put --delete` removed a colleague's new file in a directory that the source lacked](put-listed-an-extra-directory-too-late.md)
- [`put` over a FIFO succeeded, and mounts still showed a FIFO](put-over-a-fifo-left-a-fifo.md)
- [`put -r` skipped changed files](put-r-skipped-changed-files.md)
- [put saved a moved copy as ciphertext](put-saved-a-moved-copy-as-ciphertext.md)
- [`put` succeeded with a download that had stalled](put-succeeded-with-a-stalled-download.md)
- [put succeeds with half a download](put-succeeds-with-half-a-download.md)
- [`put -r --delete SRC ..` emptied the file system](put-took-dot-dot-for-the-root.md)
- [`put --update` put a symlink or a directory over a file that was saved meanwhile](put-update-guarded-only-files.md)
- [Racing WebDAV requests fitted no order](racing-webdav-requests-fitted-no-order.md)
- [Under range locks, `fallocate` and appends overwrote another machine's bytes](range-locks-overwrote-other-bytes.md)
- [A read of a shortened file failed while servers paused](read-of-a-shortened-file-fails-while-servers-pause.md)
- [A reader beside a logger got two versions](reader-beside-a-logger-gets-two-versions.md)
- [A reader beside an editor got two versions](reader-beside-an-editor-gets-two-versions.md)
- [A reader got EIO when an appended log was rewritten](reader-gets-eio-when-an-appended-log-is-rewritten.md)
- [A reader got zeros when an appended log was rewritten](reader-gets-zeros-when-an-appended-log-is-rewritten.md)
- [A reader got zeros while a log was truncated](reader-gets-zeros-while-a-log-is-truncated.md)
- [The reader of a new log never saw it grow](reader-of-a-log-that-it-created-never-sees-it-grow.md)
- [A reader of a shrinking log got EIO](reader-of-a-shrinking-log-gets-eio.md)
- [A node said that it was ready while it was far behind](ready-while-far-behind.md)
- [A node was ready with none of its blocks](ready-with-an-empty-disk.md)
- [`recover` accepted a history that opened a private directory](recover-accepted-a-history-that-opened-a-private-directory.md)
- [Recover accepted an open directory](recover-accepted-an-open-directory.md)
- [`recover` named no gap after its home had been restored](recover-named-no-gap-after-a-home-was-restored.md)
- [A refused new file replaced a later save](refused-new-file-replaces-a-later-save.md)
- [`rekey` ended a token with over 48 zones](rekey-ends-a-token-with-many-private-directories.md)
- [`rekey` finished a private directory without giving it new tags](rekey-left-the-tags-of-an-interrupted-private-directory.md)
- [Relative paths meant the root](relative-paths-meant-the-root.md)
- [Removed nodes made voters send clients away](removed-nodes-made-voters-send-clients-away.md)
- [Removing a large directory took every small node past its memory](removing-a-large-directory-killed-every-node.md)
- [Removing the package disabled the node](removing-the-package-disabled-the-node.md)
- [A rename after a child's close published an empty file](rename-after-a-childs-close-publishes-an-empty-file.md)
- [A rename put dropped writes into place](rename-puts-dropped-writes-into-place.md)
- [One node's repeated vouches held up all saves](repeated-vouches-held-up-all-saves.md)
- [A restore removed too early, or too late](restore-and-quotas.md)
- [`restore` changed the inode number of a file that it rewrote in place](restore-changed-an-inode-number.md)
- [Restore deleted scratch files](restore-deleted-scratch-files.md)
- [Restore left hard links parted](restore-left-hard-links-parted.md)
- [Restore opened up a closed parent](restore-opened-up-a-parent.md)
- [`restore` published private files](restore-published-private-files.md)
- [Resume advised new root keys](resume-advised-new-root-keys.md)
- [Resume did not carry over a change of office](resume-did-not-carry-over-a-change-of-office.md)
- [`resume` kept another device's failed amendment](resume-kept-another-devices-failed-amendment.md)
- [Resume knew nothing of scratch rules](resume-knew-nothing-of-scratch-rules.md)
- [`resume` left a private directory open](resume-left-a-private-directory-open.md)
- [Resume made a rule too long](resume-made-a-rule-too-long.md)
- [Resume waited for nodes that a rebuild had left out](resume-waited-for-nodes-that-a-rebuild-had-left-out.md)
- [Resume without vouches stopped at lost history](resume-without-vouches-stops-at-lost-history.md)
- [Resumes during an exchange hid a fork](resumes-during-an-exchange-hide-a-fork.md)
- [A rewrite beside an append failed with ESTALE](rewrite-beside-an-append-fails-with-estale.md)
- [A rewrite fails for a stranger's lock](rewrite-fails-for-a-strangers-lock.md)
- [A rewrite vanished for another machine's edit of one byte](rewrite-vanishes-for-anothers-one-byte-edit.md)
- [A rewrite with O_APPEND published an empty file](rewrite-with-o-append-publishes-an-empty-file.md)
- [`rm -r` emptied a tree that another machine had put in the old one's place](rm-emptied-a-tree-that-was-swapped-in.md)
- [Rounds of collection waited for a checkpoint by chance](rounds-waited-for-a-checkpoint-by-chance.md)
- [`rule set` brought back a removed reader](rule-set-brought-back-a-removed-reader.md)
- [A write with `RWF_APPEND` overwrote another machine's append](rwf-append-overwrote-anothers-append.md)
- [`--save-again` called its own write somebody else's](save-again-called-its-own-write-anothers.md)
- [`--save-again` charges a colleague's file to its own user](save-again-charges-a-colleagues-file-to-its-users-quota.md)
- [`--save-again` dropped a file's mode](save-again-dropped-a-files-mode.md)
- [`--save-again` dropped a removal whose directory had moved](save-again-dropped-a-removal-whose-directory-had-moved.md)
- [`--save-again` empties a name for a staged directory](save-again-empties-a-name-for-a-staged-directory.md)
- [`--save-again` left a name empty that both histories had filled](save-again-left-a-cleared-name-empty.md)
- [`recover --save-again` left a state that the device never had](save-again-left-a-state-that-the-device-never-had.md)
- [`--save-again` missed a colleague's links](save-again-missed-a-colleagues-links.md)
- [`--save-again` overwrote what was written through a link](save-again-overwrote-a-write-through-a-link.md)
- [`recover --save-again` published files that had become private](save-again-published-private-files.md)
- [`--save-again` put every rewrite beside its file](save-again-put-every-rewrite-beside-its-file.md)
- [`--save-again` refuses to move a directory out of its quota](save-again-refuses-to-archive-a-directory-out-of-its-quota.md)
- [`--save-again` showed a private file to everybody](save-again-showed-a-private-file.md)
- [After two restores, `--save-again` took unchanged files for changed](save-again-took-files-for-changed-after-two-restores.md)
- [Saving again took a rename onto itself for somebody's work](save-again-took-its-own-rename-for-anothers.md)
- [`--save-again` took one change for another of the same time](save-again-took-one-change-for-another.md)
- [`--save-again` took names that had been parted for one file](save-again-took-parted-names-for-one-file.md)
- [`--save-again` would not rename a directory that held its own `.cut-off` copy](save-again-was-blocked-by-its-own-copies.md)
- [`--save-again` wrote through links that the device never had](save-again-wrote-through-links-that-the-device-never-had.md)
- [`--save-again` wrote through links that should have been gone](save-again-wrote-through-links-that-were-gone.md)
- [Saves at an old endpoint, after its store was copied, are not looked for](saves-at-an-old-endpoint-are-not-looked-for.md)
- [Large saves failed while S3 was being turned on](saves-failed-while-s3-was-turned-on.md)
- [After a power cut, honest saves failed as void](saves-were-void-behind-an-old-lease.md)
- [Saving again brought back a purged secret](saving-again-brought-back-a-purged-secret.md)
- [Saving again could not be finished, and moved a colleague's newer file](saving-again-could-not-be-finished.md)
- [Saving again destroyed versions](saving-again-destroyed-versions.md)
- [`--save-again` dropped a write through a link that nothing showed any longer](saving-again-dropped-a-write-through-a-forgotten-link.md)
- [Saving again emptied a file](saving-again-emptied-a-file.md)
- [Saving again left a closed directory open](saving-again-left-a-closed-directory-open.md)
- [Saving again removed the wrong file](saving-again-removed-the-wrong-file.md)
- [Saving again trusted a counter that was used twice](saving-again-trusts-a-counter-that-was-used-twice.md)
- [Saving again waited for a dead node](saving-again-waited-for-a-dead-node.md)
- [Scattered garbage kept a disk full](scattered-garbage-kept-a-disk-full.md)
- [`SettleFirst` passed an update that a full home had left in doubt](settle-first-passed-an-update-that-a-full-home-left.md)
- [`setxattr` with no lookup dropped another machine's attribute](setxattr-with-no-lookup-undid-anothers.md)
- [SIGKILL did not end a wait for stale pages](sigkill-did-not-end-a-wait.md)
- [Sign-on refused sound providers, and blamed callers for outages](sign-on-misread-its-providers.md)
- [Any signal failed a call from outside the mount's PID namespace](signals-of-callers-out-of-sight.md)
- [`signon` silenced its home's gateway](signon-silenced-its-homes-gateway.md)
- [Slow commits kept devices from their keys](slow-commits-kept-devices-from-their-keys.md)
- [A slow disk took a node far past its memory](slow-disk-takes-a-node-far-past-its-memory.md)
- [On slow disks no leader was elected, and an orderly restart stopped the cluster](slow-disks-elected-no-leader.md)
- [Slow nodes drowned in handshakes after a pause](slow-nodes-drown-in-handshakes-after-a-pause.md)
- [Small appends were torn, and another machine's landed inside them](small-appends-were-torn.md)
- [Small files were lost with their owners](small-files-lost-with-their-owners.md)
- [SQLite in WAL mode removed a log that held other machines' commits](sqlite-removed-a-log-with-others-commits.md)
- [Notes raised false alarms in devices that could not prove their nodes](stale-notes-raise-false-alarms.md)
- [Copies that stood in for full disks were never repaired](stand-ins-for-full-disks-were-never-repaired.md)
- [A stat failed a rewrite beside another machine's append](stat-fails-a-rewrite-beside-anothers-append.md)
- [A stat failed a truncating program's write at the end](stat-fails-a-truncaters-write-at-the-end.md)
- [Stat hid the special bits](stat-hid-the-special-bits.md)
- [A preallocated write erased an append](stat-lets-a-preallocated-write-erase-an-append.md)
- [A stat missed another machine's append beside an unsaved write](stat-missed-an-append-beside-an-unsaved-write.md)
- [Status counted a voter that could not write](status-counted-a-voter-that-could-not-write.md)
- [Stopping one command ended others](stopping-one-command-ended-others.md)
- [Strangers could flood the sign-on service](strangers-could-flood-the-sign-on-service.md)
- [A stranger's unlock dropped a holder's write](strangers-unlock-drops-a-holders-pwrite.md)
- [A stranger's unlock made one mapped byte undo its page](strangers-unlock-makes-a-mapped-byte-undo-its-page.md)
- [A stranger's unlock tore a holder's mapped write](strangers-unlock-tears-a-holders-mapped-write.md)
- [The survivors of a lost majority passed over a learner](survivors-passed-over-a-learner.md)
- [Survivors without a vote waited for ever](survivors-without-a-vote-waited-for-ever.md)
- [A sync deleted a file after an unfinished conflict](sync-deleted-a-file-after-an-unfinished-conflict.md)
- [A sync deleted a moved file before it was saved anew](sync-deleted-a-moved-file-before-it-was-saved.md)
- [A sync deleted files for everybody while its folder was being removed](sync-deleted-for-everybody-during-rm-rf.md)
- [A sync dropped late writes to a file that it had replaced](sync-dropped-late-writes-to-a-replaced-file.md)
- [A sync emptied saved files after a power cut](sync-emptied-saved-files-after-a-power-cut.md)
- [A sync did not follow a name whose case had changed](sync-lost-a-directory-whose-case-changed.md)
- [A sync missed a write through a mapping](sync-missed-a-write-through-a-mapping.md)
- [A sync of a file skipped its unsaved writes](sync-of-a-file-skips-its-eclipsed-writes.md)
- [A sync published private entries that had been moved](sync-published-private-entries-that-had-changed.md)
- [A sync took a new mode for an edit](sync-took-a-mode-for-an-edit.md)
- [A sync took other disks in its folder for edits and deletions](sync-took-other-disks-for-edits.md)
- [A synced write under a range lock landed at the file's end](synced-write-under-a-range-lock-lands-at-the-files-end.md)
- [Tab ran a file's name](tab-ran-a-files-name.md)
- [Tests of the client and of garbage collection failed on a machine that was short of CPU](tests-failed-on-a-machine-that-was-short-of-cpu.md)
- [The cache on disk dropped newer blocks first](the-cache-dropped-newer-blocks-first.md)
- [The campaign could no longer kill a client at its seal](the-campaign-could-not-kill-a-client-at-its-seal.md)
- [The checker took a state that colluders had faked for a merge of forks](the-checker-took-a-faked-state-for-a-merge.md)
- [The gateway took a slow upload for silence, and its 504 hid a save](the-gateway-mistook-slowness-for-silence.md)
- [The guard of renames refused other calls](the-guard-of-renames-refused-other-calls.md)
- [The last holder of a block answered last](the-last-holder-answered-last.md)
- [The last node with S3 took its blocks along](the-last-node-with-s3-took-its-blocks-along.md)
- [The log's spare file took the last of a disk](the-logs-spare-took-the-last-of-a-disk.md)
- [The mount's tests outlasted Go's limit](the-mounts-tests-outlasted-gos-limit.md)
- [The mount's unit detached a live mount](the-mounts-unit-detached-a-live-mount.md)
- [The next command missed an update that then applied](the-next-command-missed-an-update-that-then-applied.md)
- [The page blamed the servers for a device's own trouble](the-page-blamed-the-servers-for-a-devices-trouble.md)
- [The past was lost with a protection](the-past-was-lost-with-a-protection.md)
- [Removed nodes and revoked devices kept their connections](the-removed-kept-their-connections.md)
- [The reserve of full disks was eaten around the allowance](the-reserve-was-eaten-around-the-allowance.md)
- [Full disks lost their reserve](the-reserve-was-eaten.md)
- [The second creator of a file saw its inode number change](the-second-creator-saw-its-inode-number-change.md)
- [The test of SQLite asked for fair locks](the-sqlite-test-asked-for-fair-locks.md)
- [The switch to S3 uploaded blocks again and again](the-switch-to-s3-uploaded-blocks-again-and-again.md)
- [Three misleading errors](three-misleading-errors.md)
- [Timeouts ended work that was advancing](timeouts-ended-work-that-advanced.md)
- [Tiny blocks took a node's memory without limit](tiny-blocks-took-unbounded-memory.md)
- [A token for one directory held the keys of the whole tree](token-opened-the-whole-tree.md)
- [`--ttl 90m` was refused](token-refuses-the-ttl-that-it-suggests.md)
- [A truncation by path undid locked writes](truncate-by-path-undoes-locked-writes.md)
- [A truncation within the size that stat gave saved zeros](truncation-within-the-size-that-stat-gave-saves-zeros.md)
- [On full disks, turns lapsed at no charge](turns-lapsed-at-no-charge-on-full-disks.md)
- [Turns in a protected directory were a lottery](turns-were-a-lottery.md)
- [Two demands on open files are open again](two-demands-on-open-files-are-open-again.md)
- [Two fast clocks look like early expiry](two-fast-clocks-look-like-early-expiry.md)
- [Two lines of root keys could not be joined](two-lines-of-root-keys-cannot-be-joined.md)
- [Two machines both won one rename](two-machines-won-one-rename.md)
- [Two more deadlocks on one home](two-more-deadlocks-on-one-home.md)
- [Two old disks outvoted a silent voter](two-old-disks-outvoted-a-silent-voter.md)
- [Two rebuilds both served after they met](two-rebuilds-both-served-after-they-met.md)
- [Two rewrites ended up joined](two-rewrites-end-up-joined.md)
- [Two stale notes hide a fork](two-stale-notes-hide-a-fork.md)
- [Two zones cannot protect a save](two-zones-cannot-protect-a-save.md)
- [A survivor's uncommitted entries prevailed over a learner's saves](uncommitted-entries-prevailed-over-a-learners-saves.md)
- [An unconfirmed job that was stopped said only "interrupted"](unconfirmed-job-that-is-stopped-says-only-interrupted.md)
- [An unconfirmed job's `cache serve --stale` served on](unconfirmed-jobs-stale-cache-serves-on.md)
- [Undoing a rebuild from a backup lost files](undoing-a-rebuild-lost-files.md)
- [An unlock did not save a child's append to an empty log](unlock-does-not-save-a-childs-append-to-an-empty-log.md)
- [An unlock did not save a child's file](unlock-does-not-save-a-childs-file.md)
- [An unlock fails though its change was saved](unlock-fails-though-its-change-was-saved.md)
- [An unsaved rewrite hid another machine's saves](unsaved-rewrite-hides-anothers-append.md)
- [An unsaved truncation hid another machine's saves](unsaved-truncation-hides-anothers-saves.md)
- [Unsaved work lay in the home in the clear](unsaved-work-lay-in-the-clear.md)
- [`user sync` revoked people who stay, and kept leavers](user-sync-revoked-the-wrong-people.md)
- [`watch` missed a directory that replaced a file](watch-missed-a-directory-that-replaced-a-file.md)
- [`watch` missed changes before a change of readers](watch-missed-changes-before-a-change-of-readers.md)
- [A watch missed a write through a link into a new directory](watch-misses-a-linked-write-in-a-new-directory.md)
- [A watch missed all that happened while a parent was moved aside](watch-misses-all-while-a-parent-is-moved-aside.md)
- [A watch reported one mkdir twice](watch-reports-one-mkdir-twice.md)
- [A thief's devices outlived his revocation](what-a-thief-leaves-behind.md)
- [A write hung beside another namespace's /proc](write-hangs-if-the-mount-has-another-namespaces-proc.md)
- [A write with RWF_NOAPPEND landed elsewhere](write-with-noappend-lands-elsewhere.md)
- [`--writeback` checked a change and queued it in two steps](writeback-checked-a-change-too-early.md)
- [A `--writeback` mount that was cut off kept empty copies of large files](writeback-kept-empty-copies.md)
- [`--writeback` lost its lease on a slow link, and to a reader](writeback-lost-its-lease-needlessly.md)
- [`--writeback` mishandled what it could not save](writeback-mishandled-what-it-could-not-save.md)
- [Writes went nowhere when a mount stopped, or through a link](writes-lost-when-a-mount-stopped.md)
- [A truncation that had yielded came back](yielded-truncation-returns-and-zeroes-the-file.md)
- [Zones were called safe though only one had S3](zones-were-called-safe-though-one-had-s3.md)
