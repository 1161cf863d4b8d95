# Testing the system from outside

Date: 2027-01-06. Status: current.

At commit cec7ac7 all tests passed, and the fixes had been reviewed several times. Testers who had written none of the code then took one part each, and tried to break its promises,
mostly with real processes. A *find* is a script that shows a bug. Most have a control, which passes without the suspected cause. Other testers then attacked each batch of fixes in the same way.

**The first six testers had 43 finds.** Several lost confirmed data, and some needed no fault at all. With lying servers and two colluding users, a mount saved private files under public keys.

**The attacks on the fixes had 64 more, and a fix had caused 32 of those.** The tables lack the last of them, [a truncation before a child's wait](a-cut-with-no-lock-erased-a-later-save.md). Most of the rest were cases that a fix had missed, or older bugs beside it.
Every attack found something, the last ones too, so more are likely to be there. The last fixes of each part were not attacked. One whole fix, that for lost epochs, was undone.

[A second pass](#a-second-pass-at-9962793) had 20 finds, and 24 more on its fixes.

One find can hold two bugs, and one entry can tell of several finds. Bugs that developers found on the way are not counted. What is still open is in the [known issues](../README.md#known-issues).

## The system as it was

The last of these testers began when the first fixes were in. No find in this table was traced to one of those.

| part | finds | entries |
| --- | ---: | --- |
| The core: log, ledger and blocks | 5 | [A bad bit in a manifest](a-bad-bit-in-a-manifest-freed-live-blocks.md), [a drain and the last good copy](a-drain-dropped-the-last-good-copy.md), [old damage in two logs](old-damage-in-two-logs-stopped-the-cluster.md), [one node cut from S3](one-node-cut-from-s3-voided-saves.md), [a full bucket](a-full-bucket-was-never-collected.md) |
| The clients: mount, commands and Go package | 14 | [`ftruncate`](ftruncate-cut-another-machines-range.md), [`RWF_APPEND`](rwf-append-overwrote-anothers-append.md), [a bind mount](a-bind-mounted-file-was-stale-for-ever.md), [torn appends](small-appends-were-torn.md), [appends that moved](a-reader-got-appends-that-moved.md), [a removed name](changes-went-by-a-removed-name.md), [a sparse file](a-write-undid-anothers-setxattr.md), [an interrupted `put`](an-interrupted-put-saved-half-a-stream.md), [a FIFO](put-over-a-fifo-left-a-fifo.md), [a mount of the past](a-mount-of-the-past-ended-anothers-order.md), [an inode number](a-restored-directory-shared-an-inode-number.md), `watch` with [new readers](watch-missed-changes-before-a-change-of-readers.md) and [a new directory](watch-missed-a-directory-that-replaced-a-file.md), and in one find [two conditions](a-second-condition-replaced-the-first.md) and [a symlink](fs-opened-the-wrong-file-behind-a-symlink.md) |
| The operator's tools | 7 | Restores after nodes were [added](a-restore-dropped-blocks-after-nodes-were-added.md), [retired](a-restore-left-out-retired-nodes-blocks.md) and [moved](a-restore-was-dead-after-nodes-had-moved.md), [`undrain`](an-undrained-node-was-ready-without-its-blocks.md), [`rule set`](rule-set-brought-back-a-removed-reader.md), [an old client](an-old-client-called-an-upgrade-tampering.md), [going back to an old program](going-back-to-an-old-program-rewrote-the-history.md) |
| Lying servers | 5 | [A private file under public keys](a-mount-saved-a-private-file-under-public-keys.md) (two), [a forged directory](a-new-file-followed-a-forged-directory.md) (two), [a fork behind a `resume`](a-resume-hid-a-fork-from-one-exchange.md) |
| [The promises](checking-the-promises-after-the-fixes.md#the-fifth-check-at-cec7ac7) | 3 | [Zeros after a lock](a-lock-holder-read-zeros-past-the-end.md), [a panic](a-failed-open-made-a-node-panic.md), [a lost `mkdir`](a-lost-mkdir-gave-no-such-file.md) |
| Faults on the client's side | 9 | [A failing home](a-failing-home-saved-zeros.md), [`rm` after lost copies](a-command-removed-the-originals-of-lost-copies.md), [an unfenced `get`](get-into-a-mount-was-not-fenced.md), [the next command](the-next-command-missed-an-update-that-then-applied.md), [a shared folder](get-fetched-nothing-into-a-shared-folder.md), [the page](the-page-blamed-the-servers-for-a-devices-trouble.md), [empty copies](writeback-kept-empty-copies.md), [an interrupted `rm`](an-interrupted-rm-removed-newer-work.md), [a failed `close`](a-close-failed-for-anothers-append.md) |

## Attacks on the fixes

A find counts as caused by a fix if its tester traced it to one, wholly or in part. Mostly its script also passed at cec7ac7.

| fixes attacked | finds | caused by a fix | entries for those | entries for the others |
| --- | ---: | ---: | --- | --- |
| The client's, first attack | 4 | 3 | [A false alarm](a-resume-hid-a-fork-from-one-exchange.md), [files in a changed zone](a-mount-saved-a-private-file-under-public-keys.md) (two) | [Names in `watch`](watch-missed-changes-before-a-change-of-readers.md) |
| The client's, second attack | 10 | 2 | [A leak that came back](a-mount-saved-a-private-file-under-public-keys.md), [older nodes](a-resume-hid-a-fork-from-one-exchange.md#what-it-costs) | [`O_TRUNC` before a lock](a-cut-before-a-wait-erased-the-holders-write.md), [a file that split](a-file-split-as-its-directory-became-protected.md) (two), [a rewritten log](a-rewritten-log-was-read-with-its-old-length.md), [a view after an alarm](an-old-view-was-served-after-an-alarm.md), [a refused unlock](a-refused-unlock-leaked-a-lock.md), [`watch`](protecting-a-directory-ended-a-watch.md), [`note`](note-waits-behind-a-stalled-command.md) |
| The operator's tools' | 5 | 2 | [Addresses after a restore](a-restore-was-dead-after-nodes-had-moved.md) (two) | [Another history](a-node-took-another-history-without-lost.md), [a second restore](a-restore-left-out-retired-nodes-blocks.md), [a stopped voter](a-stopped-node-was-made-a-voter.md) |
| The core's | 5 | 4 | [A node's trash](a-removed-node-took-its-trash-along.md), [a full disk](a-full-disk-and-an-old-bad-bit-stopped-a-node.md), [a rehearsed restore and a rolling upgrade](a-restore-was-dead-after-nodes-had-moved.md) | [The ends of two logs](damage-near-the-end-of-two-logs-stopped-the-cluster.md) |
| Those for forks and thieves, first attack | 6 | 2 | [A false alarm by appeal](a-thief-stopped-gossip-by-revoking.md#mistakes-in-the-first-fix), and in part [a newly admitted node](a-node-admitted-during-an-exchange-hid-a-fork.md) | [Appeals](a-thief-stopped-gossip-by-revoking.md#mistakes-in-the-first-fix) (two), [large rules](large-rules-blocked-a-revocation.md) (two) |
| The mount's, first attack | 7 | 4 | [A mapping](an-open-mixed-a-mapping-with-another-version.md), [half a record](a-reader-of-a-log-got-half-a-record.md), [a shortened append](a-shortened-synchronous-append-was-not-saved.md), [a killed mount](a-killed-mount-waited-for-its-own-stat.md) | [A size before a lock](a-size-set-before-a-lock-cut-anothers-range.md), [parts that moved](a-reader-got-parts-that-moved.md), [`setxattr`](setxattr-with-no-lookup-undid-anothers.md) |
| The mount's, second attack | 10 | 7 | [`truncate` with no lookup](an-open-mixed-a-mapping-with-another-version.md#a-bug-in-the-fix) (two), [emptying a log](a-bind-mounted-log-could-not-be-emptied.md), [a bystander's lock](a-bystanders-failed-lock-saved-half-a-file.md), [`fchmod`](a-close-confirmed-an-fchmod-that-was-dropped.md), [a new shell](a-new-shell-saved-half-a-fetched-file.md), and in part [appends that waited](appends-in-parts-waited-for-each-other.md) | [A write before a `flock`](a-write-before-a-flock-erased-the-next-holders.md), [a holder's `close`](a-lock-holders-close-fails-for-anothers-append.md), [a hidden reader](a-hidden-reader-gets-a-log-with-its-old-length.md) |
| Those for forks and thieves, second attack, and for zones | 5 | 1 | [New keys](large-rules-blocked-new-keys.md) | [A private file](a-mount-saved-a-private-file-under-public-keys.md) (two), [resumes](resumes-during-an-exchange-hide-a-fork.md), [an added node](an-added-node-hides-a-fork-from-an-appeal.md) |
| Those for the survivors of lost voters | 5 | 1 | [A learner that was away](a-learner-that-was-away-took-the-vote.md) | [A lagging survivor](a-lagging-survivor-took-the-abandoned-history.md), [one with no ledger](a-survivor-with-no-ledger-trusted-its-leader.md), [a later node](a-survivor-turned-away-a-later-node.md), [a parted log](a-survivor-blamed-the-lost-for-a-parted-log.md) |
| The last ones for survivors and for appeals | 2 | 1 | [A learner that blamed its own history](a-learner-that-was-away-took-the-vote.md#a-learner-that-waited-could-not-follow) | [One that never caught up](a-learner-that-was-away-took-the-vote.md#a-learner-that-waited-could-not-follow) |
| Those for lost epochs and for `get -r` | 4 | 4 | [Epochs that were given up](epochs-that-all-had-lost-stopped-backups.md) (three), [a shared folder](get-fetched-nothing-into-a-shared-folder.md) | None |

## A second pass, at 9962793

Four new testers took the code with all those fixes, for 30 to 40 minutes each. **They had 20 finds.** Four lost confirmed data: stand-ins that were not repaired, the removal of a node that had been alone, a node with another prefix, and `rm -r` in a tree that was swapped in.

| part | finds | entries |
| --- | ---: | --- |
| The core | 3 | [Stand-ins for full disks](stand-ins-for-full-disks-were-never-repaired.md), [one full disk](one-full-disk-was-filled-to-the-end.md), [room for two ledgers](a-node-had-no-room-for-two-ledgers.md) |
| The clients | 9 | [A crash](an-unchanged-mapped-page-crashed-the-mount.md), [`rm -r`](rm-emptied-a-tree-that-was-swapped-in.md), [an empty listing](a-moved-directory-was-listed-as-empty.md), [`stat`](a-stat-missed-another-machines-chmod.md), [`munmap`](munmap-saved-nothing-beside-an-idle-writer.md), [a log's old end](a-shared-log-kept-its-old-end.md) (three), [`--stale`](a-stale-view-outlived-a-newer-open.md) |
| The operator's tools | 6 | [`node remove`](a-node-that-had-been-alone-was-removed-with-the-only-copies.md), [a prefix](a-node-with-another-prefix-took-blocks-with-it.md), [a handover](nobody-could-resume-after-a-change-of-administrator.md), [a backup](a-backup-looked-for-nodes-at-their-first-addresses.md), [a node added again](a-node-that-was-added-again-never-joined.md), [a revoked device](a-revoked-device-blamed-the-servers.md) |
| [The promises](checking-the-promises-after-the-fixes.md#the-seventh-check-at-9962793) | 2 | [A torn append](small-appends-were-torn.md), [a panic](a-failed-sync-made-a-node-panic.md) |

Ten more testers attacked the fixes of those finds and of the known issues. **They had 24 finds, of which a fix had caused 15.** One fix, that for a truncation with no lock, failed two attacks and was undone.

| fixes attacked | finds | caused by a fix | entries |
| --- | ---: | ---: | --- |
| Truncation, locks and drafts | 4 | 4 | [Truncation](a-cut-with-no-lock-erased-a-later-save.md) (three), [a dropped append](an-append-was-dropped-with-a-lock-unreported.md) |
| The same, again | 2 | 1 | [Truncation](a-cut-with-no-lock-erased-a-later-save.md), [a sync with no room](a-failed-sync-made-a-node-panic.md) |
| Lookups, sizes and directories | 5 | 4 | [Owners and links](a-stat-missed-another-machines-chmod.md) (two), [`/dev/stdout`](rm-emptied-a-tree-that-was-swapped-in.md#a-bug-in-the-fix), [slow opens](a-shared-log-kept-its-old-end.md), [a missed append](an-open-missed-an-append-beside-a-local-appender.md) |
| The same, again | 2 | 1 | [Owners and links](a-stat-missed-another-machines-chmod.md) (two) |
| The nodes | 3 | 2 | [Slow patches](ledgers-with-different-bad-blocks-gave-no-snapshot.md), [too many copies](one-full-disk-was-filled-to-the-end.md), [a leading slash](a-node-with-another-prefix-took-blocks-with-it.md) |
| Forks and handovers | 3 | 1 | [Enrolments](a-revoked-device-read-later-enrolments.md), [handovers](a-handover-still-left-nobody-to-resume.md), [two stale notes](two-stale-notes-hide-a-fork.md) |
| Both of those, again | 2 | 2 | [A spoiled history](a-repeated-handover-spoiled-the-history.md), [a full node that is not ready](one-full-disk-was-filled-to-the-end.md) |
| Those that had only been read | 1 | 0 | [An undrained node](a-node-that-had-been-alone-was-removed-with-the-only-copies.md) |
| The fix for that, twice | 2 | 0 | [A node on a new disk, and nodes that started late](a-node-that-had-been-alone-was-removed-with-the-only-copies.md) |

Every attack found something again, so more bugs are there. On real processes nobody reached the cases that these fixes are for: [a slow dial](a-slow-dial-spoke-to-a-moved-nodes-old-address.md),
[a lagging survivor](a-survivor-did-not-wait-for-the-true-history.md), [notes that are judged again](resumes-during-an-exchange-hide-a-fork.md), and [an endorsement in an appeal](an-added-node-hides-a-fork-from-an-appeal.md).

Someone other than its author checked each change to an existing test. Three tests ask less than they did, and their readers accepted that: [the test of SQLite](the-sqlite-test-asked-for-fair-locks.md) asks for no fair locks,
the survivors' test forgets a write-off that left no trace, and the tests of forks during an exchange accept the alarm on either device. Undoing the fix for truncation removed the tests that only it had passed.

These leads were not followed up:

- Compaction can fill a disk of 400 MB or less to its end, since the reserve there is smaller than a pack.
- With every ledger heavily damaged, saves once stopped for 40 s before any disk was emptied.
- A mistyped address in `node add` for a sole node locks out every device that learns of it.
- On a mount, a reader with no lock once got parts of two versions when another program took a shared lock, and once beside an idle writer of a log that had grown.
- On a mount, unsaved writes once hid another machine's `chmod` from `stat`, and an offset was once wrong after an append had been moved.
- If just two nodes have S3 and their buckets differ, either can drain.
- A damaged node once called four healthy ledgers too short and advised `--trust-disk`, and then healed with no help.
