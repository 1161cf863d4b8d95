# A review of the tests that changed after 764f3a3, and of open bugs

Date: 2027-01-09. Status: current.

An independent review, by a model, read the changes between 764f3a32 and a5a1b2d2 to the tests, scenarios, recorders and CI scripts that existed before, and to the manual.
The verdicts come from reading, not from runs, and are of that commit. **Six tests ask less than they should, and one promise became weaker.**

## Tests

| test | change | verdict |
| --- | --- | --- |
| `slow-waiter-never-gets-a-busy-lock` | Waits 120 s, not 15. | **weaker**: the old bug has eight times the luck. It could count the holder's turns |
| `TestAQuietLogGrowsSoonForSendfile` | Passes if one of eight tries does. | **weaker**: a rerun until it passes |
| `TestContentsAgainstAModel` | Checks every read, and both machines edit. | stricter there, but **weaker** after one conflict, which excuses every later `EIO` on the table |
| `TestThePastUnderRandomRules` | Three more checks. A restore may fail with `ErrExist`. | stricter there, but **weaker** as any restore may, which skips two checks |
| `node-without-room-for-two-ledgers-never-catches-up` | A restart in the set-up leaves room to open the ledger. | **weaker**: a node can really lack that room, and the demand was not shown to be wrong then |
| `unlock-does-not-save-an-unrelated-workers-file` | Also accepts `EIO` with the next holder's value. | the manual allows that, but not for the control's child: **weaker** there. The copy in `unsaved/` is not checked |
| `TestFourOfFiveRestart` | Replaced by two tests, in which four wait for the fifth. | old demand was wrong: it can lose a save |
| `TestAVoterThatWasAwayDoesNotGoOnWithoutItsSuccessor`, `survivors-take-a-learners-ledger-only-of-their-history`, a simulated scenario and a mutant | Set-ups follow that rule. | as strict |
| `TestNodesAgreeOnTheIDOfARestoreAndNeverUseItAgain`, `second-restore-without-membership-reuses-an-id` | Siblings, not equal ids. Histories must not mix. | old demand was wrong: it reused ids |
| `TestCopiedHomesAndNotesWithNoServer` | "Forked", where it was "unproven". | stricter |
| `TestRestoreRemovesNothingWhereTheQuotaIsPassedAlready` | Rewrites the moved files. Its old case must now succeed, in another test. | old demand was wrong |
| `TestBothDirectionsEndAsRsyncDoes` | A blocked sync must delete nothing, and is then compared as before. | old demand was wrong |
| `TestOneOwnerUploadsEachSmallBlockToS3`, `TestAReplayUploadsNothingToS3AgainAndHoldsUpNothing` | `HEAD`s have a limit of their own. | ask less, with cause: [a recorded cost](what-the-fixes-after-c5aac43-cost.md) of two fixes for lost blocks |
| `TestAnOvertakenRewriteReplacesAllOrNothing` | The append opens the descriptor's file. One by name must succeed. | as strict |
| `TestManyLightWritersDoNotLeaveAReplayingDeviceBehind` | A slower link. Only its twin checks the catching up. | as strict together |
| The cluster's recorder | More work, two more rules, default tokens. A tight quota may refuse. | stricter; it does not check that such a refusal was due |
| `.ci/shards`, the client's `TestMain` | 16 tests at once, but 8 in each shard as before. | as strict |
| Tests that are no longer expected to fail | Several have more cases. The one deleted file's test has moved. | stricter |
| All others | New arguments, keys, vectors, cases or tests. | as strict |

## Promises

- **Weaker:** [a rewrite beside a stranger's lock](../bugs/rewrite-fails-for-a-strangers-lock.md). Where `close` failed, it can now succeed with its bytes in no history, or replace the save of a holder's unrelated worker. Not agreed.
- [Four of five voters wait after a power cut](../bugs/two-old-disks-outvoted-a-silent-voter.md). Agreed: that costs only time.
- One exchange of notes still proves less than the brief asks, beyond a trail. It proves more than before.

## Open bugs

| entry | verdict |
| --- | --- |
| [Light writers](../bugs/a-user-starved-a-replaying-device.md) | A real attempt failed. |
| [Dead devices' pins](../bugs/dead-devices-pins-pile-up.md) | Real attempts failed, in the model. Pins behind a hash are left to try. |
| [An unattended job](../bugs/an-unattended-job-can-be-discarded.md), all three tests | No fix. Each has an honest twin. |
| [Notes beyond a trail](../bugs/an-unattended-jobs-note.md): empty epochs, and an honest note | No fix while replies are bounded. |
| [Quotas](../bugs/a-quota-does-not-bound-the-disks.md) | No fix that keeps the manual's three promises. |
| [A rebuild with no voter](../bugs/a-rebuild-with-no-voter-can-lack-small-files.md) | No fix for the loss. Its test shows only what a learner is fed. |
| [Two zones](../bugs/two-zones-cannot-protect-a-save.md) | No fix for three nodes. Two in each zone could demand a copy in both, which was not weighed. |
| [`..`](../bugs/dot-dot-reaches-no-mount.md), [an open through a bind mount](../bugs/two-demands-on-open-files-are-open-again.md), [rebuilds that removed each other](../bugs/two-rebuilds-both-served-after-they-met.md) | No fix. |
| [A rewrite under a lost lock](../bugs/rewrite-fails-for-a-strangers-lock.md) | No fix. Either success can lose work. |
| [The cache's fixed port](../bugs/cache-serve-on-a-fixed-port.md) | No fix for plain HTTP. It has no test that is expected to fail. |
| [A note with no window](../bugs/an-unattended-jobs-note.md) | **Not shown.** Its author has the pin. Try a proof of that one pin, or a window in parts. |
| [A backdated horizon](../bugs/a-backdated-horizon.md) | **Not shown** for a newcomer. Try the inviter's dated sizes in the invitation. |
| [A new device's claim](../bugs/a-new-device-cannot-claim-after-a-restore.md) | **Not shown.** Try an invitation with the devices and revocations. |
| [A late delete](../bugs/a-repeated-delete-removes-a-live-block.md) | **Not shown.** Try a new name for each put, deletes by version, or tombstones on the nodes. |
| [A large exchange under a quota](../bugs/a-transfer-deleted-before-it-had-copied.md) | **Not shown.** Try a `RemoveAll` on condition of what is inside. |
| [Founders' first folders](../bugs/founders-on-empty-disks-began-a-second-history.md) | **Not shown** beyond the nodes. Try asking an administrator's device. |
| [A lost amendment](../bugs/an-amendment-that-all-nodes-lose.md) | **Not shown.** Try a copy from the devices. |
| [`RWF_APPEND` in parts](../bugs/anothers-append-lands-inside-one-writev.md), [an early reader](../bugs/reader-of-a-shrinking-log-gets-eio.md) | **Not shown.** The end's lock for such writes, and no pages for any reader, were rejected for costs that nobody measured. |
| [A size beside an unsaved write](../bugs/unsaved-rewrite-hides-anothers-append.md) | **Not shown.** Try the newest size plus the unsaved bytes, with no save. |
| [A killed mount](../bugs/a-killed-mount-hangs-on-its-own-guest.md), [sweeps beside lost history](../bugs/lost-cold-history-spoils-earlier-states.md), [a backup's last epochs](../bugs/nobody-gets-past-a-backups-last-epochs.md), [a cleared name](../bugs/save-again-left-a-cleared-name-empty.md), [`unsaved/`](../bugs/unsaved-work-lay-in-the-clear.md), [a missed append](../bugs/unsaved-rewrite-hides-anothers-append.md) | **Not tried.** Each entry names its fix. |
| [Four flooders](../bugs/four-flooders-meet-only-the-ration.md) | **Not tried.** Try a window for each device over its fair share. |

## Doubts

- Two entries say "fixed", and leave a loss with no test that is expected to fail: [old disks just after a restore](../bugs/two-old-disks-outvoted-a-silent-voter.md), and [a stopped original's bucket](../bugs/a-restored-copy-swept-an-idle-clusters-bucket.md). Both could wait for the operator's word.
- So do two with needless errors: [the guard of renames](../bugs/the-guard-of-renames-refused-other-calls.md), and [a bystander after ten seconds](../bugs/a-lost-lock-drops-a-bystanders-writes.md).
- The README's known issues list bugs that are fixed, and lack the new ones.

## A second review, up to cb0cea7a

A second independent review, by a model, read the changes since a5a1b2d2. It too ran nothing. **Four of the six tests are mended, and the promise is restored. Two still ask less than at 764f3a32.**

| test | verdict |
| --- | --- |
| `slow-waiter-never-gets-a-busy-lock` | Mended: 75 turns are the old 15 s. |
| `TestContentsAgainstAModel` | Mended: a conflict excuses only its machine, while those descriptors are open. Reads beside an edit are unchecked again, as at 764f3a32. |
| `TestThePastUnderRandomRules` | Mended: `ErrExist` needs a name that is taken. |
| `unlock-does-not-save-an-unrelated-workers-file` | Mended, for the control and the copy. |
| `TestAQuietLogGrowsSoonForSendfile` | **Still weaker.** It checks only how a pause is computed, and its twin has no quiet spell. A watch that stopped after one would pass both. The old demand was not wrong. |
| `node-without-room-for-two-ledgers-never-catches-up` | **Still weaker.** A full disk now has a case. But the ledger is still opened with room first, so no node that has a tail to write starts with 50 MB. |
| `TestALostBlockOfColdHistoryLeavesSnapshotsReadable`, `newLone` in the log's tests | As strict: each set-up loses a race. The cold case has a test that is expected to fail. |
| The scenarios that are expected to fail again, and `TestAnOvertakenRewriteReplacesAllOrNothing` | The same as at 764f3a32. |
| Tests of undone fixes that were deleted, cut or marked as expected to fail | None existed at 764f3a32. Each of those bugs keeps a test and a known issue. |
| All others | As strict, or stricter. |

- **Doubts: mended.** Each of those bugs, and the cache's port, has a test that is expected to fail. The known issues claim no fix that was undone.
- **"Not shown" and "not tried": these stand.** Two entries now name what is left to try, as does that of two zones. Of the fixes named above, none is in.
- **The changelog** claimed that a lost block spoils no new snapshot, which 694b8a95 undid for cold states. That is corrected, with three more of its sentences and one in the mount's manual that left out an open exception.
- **New doubts.** We found no test of the fix that stays for rewrites beside a lease (`OnlyLeases`). `edit-fails-for-a-strangers-unlock-and-a-rename` shows an error that a fix brought, though the loss that it replaced was worse.
  [Sending grants later](../bugs/a-failed-attempt-left-a-key-in-use.md) was undone for failures that nobody explained, so that attempt has not failed.

**Since that review,** `TestALogStillGrowsForSendfileAfterAQuietSpell` covers the quiet spell, and `edit-fails-for-a-strangers-unlock` was seen to fail without `OnlyLeases`.
