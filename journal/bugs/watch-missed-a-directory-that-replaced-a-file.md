# `watch` missed a directory that replaced a file

Date: 2027-01-06. Status: current.

## How it showed

When `put -r` replaced a file by a directory, `watch` printed the removal and never the new directory. A tester of the clients found this at commit cec7ac7.

## The cause

`put -r` asks for each directory unless there is one. The watcher took that for no change if anything at all had been at the path an epoch earlier.

## The fix

It reports the change if no directory was there, or if the directory at the end of the epoch is the one that this change made.

At first it still missed a directory that was removed, made anew in that way and removed again within one epoch. So it now also goes through the epoch's earlier changes, and reports the change if they have left nothing at that path.

## The tests

`TestWatchReportsADirectoryThatReplacesSomethingInOneUpdate` and `TestWatchReportsADirectoryThatIsMadeAnewAndRemovedInOneEpoch`.

## What it costs

One more read for each such change that finds its directory.
