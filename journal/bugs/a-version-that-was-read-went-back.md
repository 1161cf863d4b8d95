# A version that had been read was followed by an older one

Date: 2027-01-05. Status: current.

## How it showed

Bob read version 2 and lost power. The servers then served him version 1, with no error. And after `recover`, two outsiders who vouched showed him an old
version of a protected file, though the chosen head held the new one that he had seen.
Who first found this bug was not recorded; a reviewer of the defences against hostile servers reproduced it at commit 17496af.

## The cause

A read's head was forced to disk only within a second. A recovered device began with an empty memory, so it forgot the tips of protected directories, and the notes that it had compared.

## The fix

A read that is [sealed first](a-fork-was-only-unproven.md) is on disk before it returns. With `settings seal auto` it is too, since `sync reads` is now the default.

Before an alarm ends, the successor reads each protected directory that the device knew at the chosen head, which an administrator has audited, and follows its chain from there.
Copying the tips would be wrong: one that was cut off would raise an alarm against honest servers. The successor must also pass the notes of the new generation.
Such a note is kept even if it is what raised the alarm.

## The tests

`TestNoResultIsGivenOutUntilItsSealIsOnDisk`, `TestReadsAreSyncedUnlessASettingSaysOtherwise`, `TestRecoveryTakesNoProtectedDirectoryBack` and `TestRecoveryRefusesAHistoryThatLacksAComparedNote`.

## What it costs

A sync for each read, which reads that finish together share. If the servers say that the chosen head has expired, a device that has worked lately needs another `resume`.
