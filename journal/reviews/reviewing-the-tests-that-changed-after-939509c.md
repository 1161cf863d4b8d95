# A review of the tests that changed after 939509c, and of open bugs

Date: 2027-01-09. Status: current.

An independent review, by a model, read the changes between 939509c1 and 92c454d8 to the tests, scenarios, recorders and CI scripts that existed before, and to the manual.
The verdicts come from reading, not from runs, and are of that commit. **Three tests ask less than they should. One promise became weaker, and one bug a limit, with no failed attempt or proof.**

## Tests

| test | change | verdict |
| --- | --- | --- |
| `killed-mount-hangs-without-its-watchdog` | Kills the `get` too, and waits 120 s, not 10. | **weaker**: a guest that survives is no longer tested, and the journal explains neither change |
| `TestASnapshotOfAStateThatWasColdAlreadyOutlastsAllColdBlocks` | Stops cooling and awaits a pruning, after 4 failures in 30 runs. | **weaker**: the old demand was right. The gap has a known issue and a marked test, but its fix was not tried |
| `restored-cluster-never-starts-again-beside-its-late-voter` | All five start, and the fifth's folder is put back. | The old set-up was wrong: it can lose a save. But **weaker** in one run of five, where the fifth drew the lowest id, and so has no other to join. The late voter should be one whose id lost |
| `second-restore-without-membership-reuses-an-id` | Needs `node rebuild`. | old demand was wrong, for the same reason. The ids are still compared before the rebuild |
| `TestACopyOfUnsavedWritesIsEncrypted` | Its home has a passphrase. | old demand was wrong: with none, the key lies beside the copy |
| `TestANodeJoinsThoughAllHaveLostAnAmendment` | Gets a device's copy. | old demand was wrong: nobody had the bytes. The operator must still copy them |
| `TestASlowClockProlongsNoTokenWhileANodeIsDown` | Awaits a refusal before it saves. | old demand was wrong: no node knows at once of another clock's jump. But the wait may take three minutes, where seconds would do |
| `node-without-room-for-two-ledgers-never-catches-up` | The restart in its set-up is gone. | mended: as strict as at 764f3a32. The full disk has its own scenario, which is stricter |
| `TestAQuietLogGrowsSoonForSendfile`, `TestALogStillGrowsForSendfileAfterAQuietSpell` | None since 939509c1. | Agreed together, as each fails with its fault. The second alone allows 60 s for the old 2, and a delay outside `nextWatchPause` would pass both |
| `TestANewcomerRefusesABackdatedHorizon` | Has its inviter's dates. | old demand was wrong, and stays as a marked test |
| `TestCorrectingTheOnlyEndpointLosesNoBlock`, `TestSeededVotersWaitForAllIfOneRemembersThatTheLogHasWorked`, `TestARestoredCopySparesTheBucketOfAStoppedOriginal` | Set-ups follow the fixes. | as strict, or stricter |
| `TestContentsAgainstAModel`, the lab's `pause` | Checks more reads. Waits until the node has stopped. | stricter |
| Other tests that are no longer expected to fail | Several have more cases. | stricter |
| All others | New arguments or tests. No file was deleted, and no recorder or CI script changed. | as strict |

## Promises

- **Weaker:** [two creators of one file see different inode numbers](../bugs/the-second-creator-saw-its-inode-number-change.md). That is the lesser harm, but nothing shows that both promises cannot hold. Try saving a file as it is created. It needs a marked test.
- **Now a limit:** [a killed mount hangs if its user may not abort FUSE](../bugs/a-killed-mount-hangs-on-its-own-guest.md). Not agreed: the entry names "the right fix", which was not built. The limit also leaves out a command in another container.
- Now a limit: [a lost cold block spoils states that are no snapshots](../bugs/lost-cold-history-spoils-earlier-states.md). Agreed: it may hold their only record.
- Agreed, as recorded costs: a restore waits for all voters, a node reads from a former endpoint, a log's readers have no kernel cache, a recovery trusts the signed head, and a job's last save may fail though it applied.

## Open bugs

| entry | verdict |
| --- | --- |
| [Patience and rewrites](patience-contradicts-the-promise-on-rewrites.md) | Real attempts failed. No fix for the recorders' rule, or for two shells. The proof needs a write after Bob's save, which `rewrite-fails-for-a-strangers-lock` lacks. **Left to try** there: learn each write's order from the servers, and put an earlier rewrite first. |
| [A lost lock's bystanders](../bugs/a-lost-lock-drops-a-bystanders-writes.md) | A real attempt failed. No fix while unrelated workers are fenced, for the scenario too. |
| [A failed grant](../bugs/a-failed-attempt-left-a-key-in-use.md), [two zones](../bugs/two-zones-cannot-protect-a-save.md), [founders' first folders](../bugs/founders-on-empty-disks-began-a-second-history.md), [a purge and a restore](../bugs/a-purge-left-refused-saves.md), [sweeps beside lost history](../bugs/lost-cold-history-spoils-earlier-states.md), [appends to an unsaved rewrite](../bugs/unsaved-rewrite-hides-anothers-append.md) | Real attempts failed, and no fix is possible. |
| [A late page](../bugs/a-later-holder-adopted-a-late-page.md), [a size beside an unsaved write](../bugs/stat-missed-an-append-beside-an-unsaved-write.md), [`RWF_APPEND` in parts](../bugs/anothers-append-lands-inside-one-writev.md) | Real attempts failed. |
| [A backdated horizon](../bugs/a-backdated-horizon.md), [notes beyond a trail](../bugs/an-unattended-jobs-note.md), [a thief's notes](../bugs/notes-that-a-thief-could-have-written.md), [replaced peers](../bugs/a-node-cannot-trust-the-successors-of-all-its-peers.md), [half a download](../bugs/put-succeeds-with-half-a-download.md), [a large directory for a file](../bugs/a-transfer-deleted-before-it-had-copied.md) | No fix that keeps the other promises. |
| [A late delete](../bugs/a-repeated-delete-removes-a-live-block.md) | An attempt failed, but only for a prefix's slash and for speed. **Left to try:** the same, with each put checking its listing. This one loses data. |
| [A snapshot before its spares](../bugs/lost-cold-history-spoils-earlier-states.md) | **Left to try:** take the spares before a link joins the chain. This one loses data too. |
| [A reader with pages](../bugs/reader-of-a-shrinking-log-gets-eio.md) | **Left:** no pages for any reader. That passed, and was dropped for the kernel's cache. No fix for mappings. |
| [A purge of expired versions](../bugs/a-purge-left-refused-saves.md) | **Left to try:** keep an expired version's record until a sweep has freed it, or fail the purge while sweeps fail. |
| [A renamed file's name](../bugs/save-again-left-a-cleared-name-empty.md) | An attempt failed. **Left to try:** move the file back. |
| [A second descriptor](../bugs/holders-second-descriptor-loses-its-write-to-the-first.md) | **Left to try:** one draft for all of a file's inodes. |
| [A small node's memory](../bugs/largest-requests-exceed-a-small-nodes-memory.md) | **Left to try:** read requests to disk. |
| [A busy cache](../bugs/a-mount-cut-off-a-caches-requests.md), [a mount of the past](../bugs/a-watch-keeps-its-home-from-being-mounted.md) | **Left to try:** a short pause in accepting, and handing over `/dev/fuse`. |
| [A hidden `mkdir`](../bugs/the-guard-of-renames-refused-other-calls.md) | No fix for a directory in use. **Left to try** for others: have the kernel forget the inode. |

## Doubts

- [The costs](what-the-fixes-after-c5aac43-cost.md) say that listings have taken the place of `HEAD`s. That was undone.
- No entry names `joined-root-keys-lack-a-spare-until-one-is-added`, though [one gives its reason](../bugs/two-lines-of-root-keys-cannot-be-joined.md).

**Since that review,** the killed mount's scenario is as at 939509c1 and passes, and the late voter is one whose id lost. The inode numbers and the killed mount are open bugs with tests, and both doubts are mended. The snapshot's test stands as reviewed.
