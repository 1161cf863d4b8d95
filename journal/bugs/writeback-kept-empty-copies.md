# A `--writeback` mount that was cut off kept empty copies of large files

Date: 2027-01-06. Status: current.

## How it showed

A mount lost its network during a build, and was then stopped. Closed files of 400 KB were neither saved nor kept: their copies in `unsaved` were empty,
and `changes.txt` listed them like whole ones. The last line of the log said only "interrupted". A tester of faults on the client's side found this.

## The cause

A file of over 256 KB was uploaded, and its draft discarded, before its update was deferred. To keep a copy, the mount had to fetch it from the servers,
which were out of reach. The command also hid the error with which the mount closed, if a signal had ended it.

## The fix

Such a file is no longer deferred: its `close` waits for the queue and for its own update. Holding on to the draft would not have been enough, since a draft has only
what was changed. Every deferred file is now in memory, so keeping it needs no server. A copy that fails all the same is removed, and `changes.txt` says so.
A mount that is stopped by a signal says what it could not save.

## The test

`TestAClosedFileIsSavedOrCanBeKeptWithNoServer`, `TestACopyThatFailedIsNotListedAsKept` and `TestAMountThatIsStoppedNamesAFileThatItCouldNotSave`.

## What it costs

Under `--writeback`, closing a file of over 256 KB waits for what is queued and for one more update. It already waited for its upload. The time was not measured.
