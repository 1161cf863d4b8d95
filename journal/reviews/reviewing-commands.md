# Reviewing the fixes for commands, transfers and recovery

Date: 2027-01-05. Status: current.

Somebody who wrote none of them attacked the fixes for `put`, `get`, `restore`, `recover --save-again`, shared homes, completion and false names.

## Found

| finding | state |
| --- | --- |
| [`put` and `get` followed fetched symlinks](../bugs/fetched-symlinks-were-still-followed.md) | fixed |
| [A host sent a failed removal much later](../bugs/a-host-sent-a-failed-removal-much-later.md) | fixed |
| [`--save-again` trusts a counter that was used twice](../bugs/saving-again-trusts-a-counter-that-was-used-twice.md) | fixed |
| [A stand-in passed for a true name](../bugs/a-stand-in-passed-for-a-true-name.md) | fixed |
| [Two more deadlocks on one home](../bugs/two-more-deadlocks-on-one-home.md) | fixed |
| [An impossible symlink ended `get -r`](../bugs/one-impossible-symlink-ended-a-fetch.md) | fixed |
| [An impossible owner defeated `rm`](../bugs/an-impossible-owner-defeated-rm.md) | fixed |
| [Three misleading errors](../bugs/three-misleading-errors.md) | fixed |
| [A guest printed times in its host's zone](../bugs/a-guest-printed-its-hosts-time-zone.md) | fixed |

## Held

When run: a campaign of 30 rollbacks, before these fixes. And the first layouts of the record of saves and of the cut-off list, whose bytes, as
the earlier version wrote them, are now in `TestTheFirstLayoutsOfTheRecordAndTheListAreStillRead`.

By reading only: the comparison in `put -r`; the check of readers in `restore`, with nested zones; crashes between the steps of `recover` and
`--save-again`; the locking of a home's key and settings; the edits of the completion scripts.

Completion for PowerShell was offered by default, and that shell runs on Linux and macOS, though no document named it. The refusal now says why
it is gone. A cut-off write that is repeated once went through a hard link that a colleague had made since; that is [fixed](../bugs/save-again-wrote-through-links-that-the-device-never-had.md).

## Random histories

Three tests in `client` now run random histories with fixed seeds, in plain and protected directories and in zones.

- `TestSavingAgainLosesNothingInRandomHistories` found that `--save-again` [took parted names for one file](../bugs/save-again-took-parted-names-for-one-file.md), and [one change for another](../bugs/save-again-took-one-change-for-another.md).
  It also stops between any two steps, and loses the end of the log.
- `TestDiffAndRestoreAgreeWithRandomHistories` and `TestPutAndGetAgreeWithRandomHistories` hold `diff`, `restore`, `put -r` and `get -r` against a model. In 500 seeds each they found nothing.
  They change no rule in the middle of a history.

One small thing is left. If `--save-again` leaves the removal of a directory and then renames its parent, a second run finds nothing at the old path and drops the removal from the list.

## Changed tests

- `failed-rm-lands-later-in-silence` demands both of the things of which it once took either.
- `TestSavingAgainGoesOnWhereverItWasStopped` stops at eleven places where the script stopped at one. It never stopped with an
  update on its way, as the script could, so it now has a case that stops at any moment.
- `TestSavingAgainDestroysNothingAfterAGapInTheRecord` overflows a real, smaller record, and checks replacements as well as removals.
- `TestAWatcherSeesAWriteThroughANameThatIsGone` puts both changes between two reads without sleeps, and demands the very line.
