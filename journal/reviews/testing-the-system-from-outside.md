# Testing the system from outside

Date: 2027-01-06. Status: current.

At commit cec7ac7 all tests passed, and the fixes had been reviewed several times. Testers who had written none of the code then took one part each, and tried to break its promises,
mostly with real processes. A *find* is a script that shows a bug. Most have a control, which passes without the suspected cause. Other testers then attacked each batch of fixes in the same way.

**The first six testers had 43 finds.** Several lost confirmed data, and some needed no fault at all. With lying servers and two colluding users, a mount saved private files under public keys.

**The attacks on the fixes had 64 more, and a fix had caused 32 of those.** The tables lack the last of them, [a truncation before a child's wait](../bugs/a-cut-with-no-lock-erased-a-later-save.md). Most of the rest were cases that a fix had missed, or older bugs beside it.
Every attack found something, the last ones too, so more are likely to be there. The last fixes of each part were not attacked. One whole fix, that for lost epochs, was undone.

[A second pass](#a-second-pass-at-9962793) had 20 finds, and 24 more on its fixes.

One find can hold two bugs, and one entry can tell of several finds. Bugs that developers found on the way are not counted. What is still open is in the [known issues](../../README.md#known-issues).

## The system as it was

The last of these testers began when the first fixes were in. No find in this table was traced to one of those.

| part | finds | entries |
| --- | ---: | --- |
| The core: log, ledger and blocks | 5 | [A bad bit in a manifest](../bugs/a-bad-bit-in-a-manifest-freed-live-blocks.md), [a drain and the last good copy](../bugs/a-drain-dropped-the-last-good-copy.md), [old damage in two logs](../bugs/old-damage-in-two-logs-stopped-the-cluster.md), [one node cut from S3](../bugs/one-node-cut-from-s3-voided-saves.md), [a full bucket](../bugs/a-full-bucket-was-never-collected.md) |
| The clients: mount, commands and Go package | 14 | [`ftruncate`](../bugs/ftruncate-cut-another-machines-range.md), [`RWF_APPEND`](../bugs/rwf-append-overwrote-anothers-append.md), [a bind mount](../bugs/a-bind-mounted-file-was-stale-for-ever.md), [torn appends](../bugs/small-appends-were-torn.md), [appends that moved](../bugs/a-reader-got-appends-that-moved.md), [a removed name](../bugs/changes-went-by-a-removed-name.md), [a sparse file](../bugs/a-write-undid-anothers-setxattr.md), [an interrupted `put`](../bugs/an-interrupted-put-saved-half-a-stream.md), [a FIFO](../bugs/put-over-a-fifo-left-a-fifo.md), [a mount of the past](../bugs/a-mount-of-the-past-ended-anothers-order.md), [an inode number](../bugs/a-restored-directory-shared-an-inode-number.md), `watch` with [new readers](../bugs/watch-missed-changes-before-a-change-of-readers.md) and [a new directory](../bugs/watch-missed-a-directory-that-replaced-a-file.md), and in one find [two conditions](../bugs/a-second-condition-replaced-the-first.md) and [a symlink](../bugs/fs-opened-the-wrong-file-behind-a-symlink.md) |
| The operator's tools | 7 | Restores after nodes were [added](../bugs/a-restore-dropped-blocks-after-nodes-were-added.md), [retired](../bugs/a-restore-left-out-retired-nodes-blocks.md) and [moved](../bugs/a-restore-was-dead-after-nodes-had-moved.md), [`undrain`](../bugs/an-undrained-node-was-ready-without-its-blocks.md), [`rule set`](../bugs/rule-set-brought-back-a-removed-reader.md), [an old client](../bugs/an-old-client-called-an-upgrade-tampering.md), [going back to an old program](../bugs/going-back-to-an-old-program-rewrote-the-history.md) |
| Lying servers | 5 | [A private file under public keys](../bugs/a-mount-saved-a-private-file-under-public-keys.md) (two), [a forged directory](../bugs/a-new-file-followed-a-forged-directory.md) (two), [a fork behind a `resume`](../bugs/a-resume-hid-a-fork-from-one-exchange.md) |
| [The promises](checking-the-promises-after-the-fixes.md#the-fifth-check-at-cec7ac7) | 3 | [Zeros after a lock](../bugs/a-lock-holder-read-zeros-past-the-end.md), [a panic](../bugs/a-failed-open-made-a-node-panic.md), [a lost `mkdir`](../bugs/a-lost-mkdir-gave-no-such-file.md) |
| Faults on the client's side | 9 | [A failing home](../bugs/a-failing-home-saved-zeros.md), [`rm` after lost copies](../bugs/a-command-removed-the-originals-of-lost-copies.md), [an unfenced `get`](../bugs/get-into-a-mount-was-not-fenced.md), [the next command](../bugs/the-next-command-missed-an-update-that-then-applied.md), [a shared folder](../bugs/get-fetched-nothing-into-a-shared-folder.md), [the page](../bugs/the-page-blamed-the-servers-for-a-devices-trouble.md), [empty copies](../bugs/writeback-kept-empty-copies.md), [an interrupted `rm`](../bugs/an-interrupted-rm-removed-newer-work.md), [a failed `close`](../bugs/a-close-failed-for-anothers-append.md) |

## Attacks on the fixes

A find counts as caused by a fix if its tester traced it to one, wholly or in part. Mostly its script also passed at cec7ac7.

| fixes attacked | finds | caused by a fix | entries for those | entries for the others |
| --- | ---: | ---: | --- | --- |
| The client's, first attack | 4 | 3 | [A false alarm](../bugs/a-resume-hid-a-fork-from-one-exchange.md), [files in a changed zone](../bugs/a-mount-saved-a-private-file-under-public-keys.md) (two) | [Names in `watch`](../bugs/watch-missed-changes-before-a-change-of-readers.md) |
| The client's, second attack | 10 | 2 | [A leak that came back](../bugs/a-mount-saved-a-private-file-under-public-keys.md), [older nodes](../bugs/a-resume-hid-a-fork-from-one-exchange.md#what-it-costs) | [`O_TRUNC` before a lock](../bugs/a-cut-before-a-wait-erased-the-holders-write.md), [a file that split](../bugs/a-file-split-as-its-directory-became-protected.md) (two), [a rewritten log](../bugs/a-rewritten-log-was-read-with-its-old-length.md), [a view after an alarm](../bugs/an-old-view-was-served-after-an-alarm.md), [a refused unlock](../bugs/a-refused-unlock-leaked-a-lock.md), [`watch`](../bugs/protecting-a-directory-ended-a-watch.md), [`note`](../bugs/note-waits-behind-a-stalled-command.md) |
| The operator's tools' | 5 | 2 | [Addresses after a restore](../bugs/a-restore-was-dead-after-nodes-had-moved.md) (two) | [Another history](../bugs/a-node-took-another-history-without-lost.md), [a second restore](../bugs/a-restore-left-out-retired-nodes-blocks.md), [a stopped voter](../bugs/a-stopped-node-was-made-a-voter.md) |
| The core's | 5 | 4 | [A node's trash](../bugs/a-removed-node-took-its-trash-along.md), [a full disk](../bugs/a-full-disk-and-an-old-bad-bit-stopped-a-node.md), [a rehearsed restore and a rolling upgrade](../bugs/a-restore-was-dead-after-nodes-had-moved.md) | [The ends of two logs](../bugs/damage-near-the-end-of-two-logs-stopped-the-cluster.md) |
| Those for forks and thieves, first attack | 6 | 2 | [A false alarm by appeal](../bugs/a-thief-stopped-gossip-by-revoking.md#mistakes-in-the-first-fix), and in part [a newly admitted node](../bugs/a-node-admitted-during-an-exchange-hid-a-fork.md) | [Appeals](../bugs/a-thief-stopped-gossip-by-revoking.md#mistakes-in-the-first-fix) (two), [large rules](../bugs/large-rules-blocked-a-revocation.md) (two) |
| The mount's, first attack | 7 | 4 | [A mapping](../bugs/an-open-mixed-a-mapping-with-another-version.md), [half a record](../bugs/a-reader-of-a-log-got-half-a-record.md), [a shortened append](../bugs/a-shortened-synchronous-append-was-not-saved.md), [a killed mount](../bugs/a-killed-mount-waited-for-its-own-stat.md) | [A size before a lock](../bugs/a-size-set-before-a-lock-cut-anothers-range.md), [parts that moved](../bugs/a-reader-got-parts-that-moved.md), [`setxattr`](../bugs/setxattr-with-no-lookup-undid-anothers.md) |
| The mount's, second attack | 10 | 7 | [`truncate` with no lookup](../bugs/an-open-mixed-a-mapping-with-another-version.md#a-bug-in-the-fix) (two), [emptying a log](../bugs/a-bind-mounted-log-could-not-be-emptied.md), [a bystander's lock](../bugs/a-bystanders-failed-lock-saved-half-a-file.md), [`fchmod`](../bugs/a-close-confirmed-an-fchmod-that-was-dropped.md), [a new shell](../bugs/a-new-shell-saved-half-a-fetched-file.md), and in part [appends that waited](../bugs/appends-in-parts-waited-for-each-other.md) | [A write before a `flock`](../bugs/a-write-before-a-flock-erased-the-next-holders.md), [a holder's `close`](../bugs/a-lock-holders-close-fails-for-anothers-append.md), [a hidden reader](../bugs/a-hidden-reader-gets-a-log-with-its-old-length.md) |
| Those for forks and thieves, second attack, and for zones | 5 | 1 | [New keys](../bugs/large-rules-blocked-new-keys.md) | [A private file](../bugs/a-mount-saved-a-private-file-under-public-keys.md) (two), [resumes](../bugs/resumes-during-an-exchange-hide-a-fork.md), [an added node](../bugs/an-added-node-hides-a-fork-from-an-appeal.md) |
| Those for the survivors of lost voters | 5 | 1 | [A learner that was away](../bugs/a-learner-that-was-away-took-the-vote.md) | [A lagging survivor](../bugs/a-lagging-survivor-took-the-abandoned-history.md), [one with no ledger](../bugs/a-survivor-with-no-ledger-trusted-its-leader.md), [a later node](../bugs/a-survivor-turned-away-a-later-node.md), [a parted log](../bugs/a-survivor-blamed-the-lost-for-a-parted-log.md) |
| The last ones for survivors and for appeals | 2 | 1 | [A learner that blamed its own history](../bugs/a-learner-that-was-away-took-the-vote.md#a-learner-that-waited-could-not-follow) | [One that never caught up](../bugs/a-learner-that-was-away-took-the-vote.md#a-learner-that-waited-could-not-follow) |
| Those for lost epochs and for `get -r` | 4 | 4 | [Epochs that were given up](../bugs/epochs-that-all-had-lost-stopped-backups.md) (three), [a shared folder](../bugs/get-fetched-nothing-into-a-shared-folder.md) | None |

## A second pass, at 9962793

Four new testers took the code with all those fixes, for 30 to 40 minutes each. **They had 20 finds.** Four lost confirmed data: stand-ins that were not repaired, the removal of a node that had been alone, a node with another prefix, and `rm -r` in a tree that was swapped in.

| part | finds | entries |
| --- | ---: | --- |
| The core | 3 | [Stand-ins for full disks](../bugs/stand-ins-for-full-disks-were-never-repaired.md), [one full disk](../bugs/one-full-disk-was-filled-to-the-end.md), [room for two ledgers](../bugs/a-node-had-no-room-for-two-ledgers.md) |
| The clients | 9 | [A crash](../bugs/an-unchanged-mapped-page-crashed-the-mount.md), [`rm -r`](../bugs/rm-emptied-a-tree-that-was-swapped-in.md), [an empty listing](../bugs/a-moved-directory-was-listed-as-empty.md), [`stat`](../bugs/a-stat-missed-another-machines-chmod.md), [`munmap`](../bugs/munmap-saved-nothing-beside-an-idle-writer.md), [a log's old end](../bugs/a-shared-log-kept-its-old-end.md) (three), [`--stale`](../bugs/a-stale-view-outlived-a-newer-open.md) |
| The operator's tools | 6 | [`node remove`](../bugs/a-node-that-had-been-alone-was-removed-with-the-only-copies.md), [a prefix](../bugs/a-node-with-another-prefix-took-blocks-with-it.md), [a handover](../bugs/nobody-could-resume-after-a-change-of-administrator.md), [a backup](../bugs/a-backup-looked-for-nodes-at-their-first-addresses.md), [a node added again](../bugs/a-node-that-was-added-again-never-joined.md), [a revoked device](../bugs/a-revoked-device-blamed-the-servers.md) |
| [The promises](checking-the-promises-after-the-fixes.md#the-seventh-check-at-9962793) | 2 | [A torn append](../bugs/small-appends-were-torn.md), [a panic](../bugs/a-failed-sync-made-a-node-panic.md) |

Ten more testers attacked the fixes of those finds and of the known issues. **They had 24 finds, of which a fix had caused 15.** One fix, that for a truncation with no lock, failed two attacks and was undone.

| fixes attacked | finds | caused by a fix | entries |
| --- | ---: | ---: | --- |
| Truncation, locks and drafts | 4 | 4 | [Truncation](../bugs/a-cut-with-no-lock-erased-a-later-save.md) (three), [a dropped append](../bugs/an-append-was-dropped-with-a-lock-unreported.md) |
| The same, again | 2 | 1 | [Truncation](../bugs/a-cut-with-no-lock-erased-a-later-save.md), [a sync with no room](../bugs/a-failed-sync-made-a-node-panic.md) |
| Lookups, sizes and directories | 5 | 4 | [Owners and links](../bugs/a-stat-missed-another-machines-chmod.md) (two), [`/dev/stdout`](../bugs/rm-emptied-a-tree-that-was-swapped-in.md#a-bug-in-the-fix), [slow opens](../bugs/a-shared-log-kept-its-old-end.md), [a missed append](../bugs/an-open-missed-an-append-beside-a-local-appender.md) |
| The same, again | 2 | 1 | [Owners and links](../bugs/a-stat-missed-another-machines-chmod.md) (two) |
| The nodes | 3 | 2 | [Slow patches](../bugs/ledgers-with-different-bad-blocks-gave-no-snapshot.md), [too many copies](../bugs/one-full-disk-was-filled-to-the-end.md), [a leading slash](../bugs/a-node-with-another-prefix-took-blocks-with-it.md) |
| Forks and handovers | 3 | 1 | [Enrolments](../bugs/a-revoked-device-read-later-enrolments.md), [handovers](../bugs/a-handover-still-left-nobody-to-resume.md), [two stale notes](../bugs/two-stale-notes-hide-a-fork.md) |
| Both of those, again | 2 | 2 | [A spoiled history](../bugs/a-repeated-handover-spoiled-the-history.md), [a full node that is not ready](../bugs/one-full-disk-was-filled-to-the-end.md) |
| Those that had only been read | 1 | 0 | [An undrained node](../bugs/a-node-that-had-been-alone-was-removed-with-the-only-copies.md) |
| The fix for that, twice | 2 | 0 | [A node on a new disk, and nodes that started late](../bugs/a-node-that-had-been-alone-was-removed-with-the-only-copies.md) |

Every attack found something again, so more bugs are there. On real processes nobody reached the cases that these fixes are for: [a slow dial](../bugs/a-slow-dial-spoke-to-a-moved-nodes-old-address.md),
[a lagging survivor](../bugs/a-survivor-did-not-wait-for-the-true-history.md), [notes that are judged again](../bugs/resumes-during-an-exchange-hide-a-fork.md), and [an endorsement in an appeal](../bugs/an-added-node-hides-a-fork-from-an-appeal.md).

Someone other than its author checked each change to an existing test. Three tests ask less than they did, and their readers accepted that: [the test of SQLite](../bugs/the-sqlite-test-asked-for-fair-locks.md) asks for no fair locks,
the survivors' test forgets a write-off that left no trace, and the tests of forks during an exchange accept the alarm on either device. Undoing the fix for truncation removed the tests that only it had passed.

These leads were not followed up:

- Compaction can fill a disk of 400 MB or less to its end, since the reserve there is smaller than a pack.
- With every ledger heavily damaged, saves once stopped for 40 s before any disk was emptied.
- A mistyped address in `node add` for a sole node locks out every device that learns of it.
- On a mount, a reader with no lock once got parts of two versions when another program took a shared lock, and once beside an idle writer of a log that had grown.
- On a mount, unsaved writes once hid another machine's `chmod` from `stat`, and an offset was once wrong after an append had been moved.
- If just two nodes have S3 and their buckets differ, either can drain.
- A damaged node once called four healthy ledgers too short and advised `--trust-disk`, and then healed with no help.
