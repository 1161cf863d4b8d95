# A review of changed tests, and of bugs said to have no fix

Date: 2027-01-09. Status: current.

An independent review, by a model, read the changes between c5aac43 and dd3982fd to the 70 files of tests, scenarios and recorders that existed before. No such file was deleted.
It also compared the 128 scripts that first showed the bugs, and their programs, with the project's copies. The verdicts come from reading, not from runs. **No test became weaker without cause.**

## Tests

| test | change | verdict |
| --- | --- | --- |
| `TestAPurgeSparesAVersionThatReturnsAfterItsLastCheck`, `PurgeAround` | Demands a refused restore too, and is no longer expected to fail. | stricter |
| `TestABackupThatFindsADamagedBlockSaysSoAndFetchesIt` (renamed) | The same backup must count and mend the block, where it had to fail. One more case. | stricter |
| `TestAMappedWriteThatHasFailedUndoesNoSaveOfAnotherMachine` | `fsync` and `close` must fail. The other machine's version is still checked. | old demand was wrong: success after a lost write |
| `TestOnlyARuleMakesContentsScratch` | A linked file can be written. Neither name may become scratch. | old demand was wrong; history is guarded as before |
| `TestDiffAndRestoreAgreeWithRandomHistories` | Missing parents return as they were, not with mode 755. | old demand was wrong |
| `TestSavingAgainLosesNobodysWork` | One case expects a further `.cut-off` copy. Eight more cases. | as exact; that copy is needless there, and is [a recorded cost](../bugs/saving-again-removed-the-wrong-file.md) |
| `TestFoundingSaysWhereTheRootKeysAre` | The recovery key must be encrypted too. | stricter |
| `TestAnOpenLogGrowsForSendfileAlone` | Waits 10 s, not a minute. | stricter |
| `TestATreeThatOutgrowsANodesMemoryStaysWithinIt` | No retry, and a bound after each update. | stricter |
| `TestLostEpochsExpireBesideAColdSnapshot` | Its first seeds, rounds and workload are back. | stricter |
| The tests of light writers and of spot checks on a slow link | Each gains a twin that is expected to fail. | stricter |
| `writeback-drops-files-on-full-home` | Waits for every `close` before it frees the disk. | stricter |
| `container-keeps-its-own-cover`, `mount-in-a-container-keeps-anothers-cover` | No skip, and no expected failure. | stricter |
| `rekey-ends-a-token-with-many-private-directories` | A refusal no longer passes, and every zone is read. | stricter |
| The mounts' recorder | All machines write in `beside`. A bystander's `EIO` is a violation. | stricter |
| The cluster's recorder, and its scenario | Unjudged calls give "not tested", where they passed. A new profile. | stricter |
| `.ci/scenarios` | An open bug's broken set-up fails the run. Scripts can ask to run alone. | stricter |
| Four `writeback-*` scenarios, `killed.bash` | Wait until the batch is being sent, not for 50 ms. | as strict: the same trigger and checks |
| `lib.bash`, and the tokens of tests, scenarios, the campaign and the recorder | Ask for shared keys. | as strict; see the first doubt |
| `TestEveryListHasAFormInJSON`, `TestAListingGivesHitsButNoMisses` | A new cache has readers. | as strict |
| Three tests of versions | Apply 7, ledger 9. | as strict |
| All others | New arguments, paths, cases or tests. | as strict |

## Arguments that no fix is possible

| entry | verdict |
| --- | --- |
| [Locks on directories](../bugs/directory-locks-reach-no-mount.md) | Agreed. The kernel sends no request. |
| [`RWF_NOAPPEND` at a former end](../bugs/write-with-noappend-lands-elsewhere.md) | Agreed. The request is an append's. |
| [Signals of hidden callers](../bugs/signals-of-callers-out-of-sight.md) | Agreed, as long as SIGKILL must end a call. |
| [Covers outside the mount's container](../bugs/covers-are-read-from-proc.md) | Agreed. The mount cannot learn of them. |
| [An open through a bind mount](../bugs/two-demands-on-open-files-are-open-again.md) | Agreed. One inode cannot show two versions. The `sendfile` half has a fix, at a cost. |
| [A bystander's `EIO`](../bugs/a-lost-lock-drops-a-bystanders-writes.md) | Agreed, as long as a lock fences its holder's unrelated workers. |
| [Founders' whole old folders](../bugs/a-zone-on-old-disks-served-its-old-history.md), [rebuilds that removed each other](../bugs/two-rebuilds-both-served-after-they-met.md) | Agreed. Each looks just like a case that must serve. |
| [A listener only warns](../bugs/listener-misses-jobs-that-are-kept-before-a-resume.md) | Agreed for today's receipts. |
| [A removed node's key](../bugs/a-removed-nodes-key-raises-alarms.md) | Agreed. Ignoring that key would hide a true fork. |
| [A slowly starting pool](../bugs/a-slowly-starting-pool-is-refused.md) | Agreed. Only the caller can say which it is. |
| [An unattended job's note](../bugs/an-unattended-jobs-note.md) | Agreed only for notes of bounded size. The model's refutations were not run again. |
| [Two old folders and a silent voter](../bugs/two-old-disks-outvoted-a-silent-voter.md) | **Not shown.** It shows that a fix costs availability: all voters must answer, or an operator rebuilds. The three seconds are a choice of cost too. It loses a confirmed save, so it stays a bug. |
| [An unrelated worker's file](../bugs/unlock-does-not-save-a-childs-file.md) | **Not shown.** A fix need not tell worker from stranger. An unlock could save every edit in place, or the late `close` could fail, as a rewrite's does. Neither was tried, and the loss is silent. |
| [An append inside a synchronous `writev`](../bugs/anothers-append-lands-inside-one-writev.md) | **Not shown.** The save cannot wait, but other machines' appends could, under a short lock after a part of full size. That was not weighed. |
| [A rewrite hides appends](../bugs/unsaved-truncation-hides-anothers-saves.md) | **Not shown.** It holds for the writer's inode. A new opener could get another, though it would then miss the unsaved bytes. That was not weighed. |
| [A new device's claim](../bugs/a-new-device-cannot-claim-after-a-restore.md), [dead devices' pins](../bugs/dead-devices-pins-pile-up.md) | They rule out the simplest fixes only, and rightly stay open. |

## Doubts

- The recorder, the campaign and most tests of jobs ask for shared keys. A token of the new default kind gets little testing under faults.
- Some entries leave a case open and name no test that is expected to fail: [a moved lock](../bugs/a-former-reader-kept-his-lock.md), [hidden threads' renames](../bugs/two-machines-won-one-rename.md) and [covers in other namespaces after a restart](../bugs/a-cover-ended-with-its-mount.md).
- [The cache's fixed port](../bugs/cache-serve-on-a-fixed-port.md) is called fixed, but only the manual and the help changed. `--listen` has the risk still.
- A run of the cluster's recorder that cannot judge all calls still does not fail CI.
