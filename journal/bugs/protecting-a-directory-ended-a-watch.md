# Protecting a directory ended a `watch`

Date: 2027-01-06. Status: current.

## How it showed

A `watch /` was behind while a directory was used, emptied and made protected. It ended with an error, and printed none of the changes that it had missed. A tester of the fixes to `watch` found this. It was in commit cec7ac7.

## The cause

To spell a name, the watcher reads an old state. That is refused for a state from before the protection.

## The fix

Such a name is printed as `?`, like one whose state has expired.

If the watched tree holds hard links, the watcher also compares two states, to find writes through names outside it. At first that still ended with the error. Now it lists the directories that hold links in the later state instead.

## The tests

`TestWatchGoesOnPastChangesInADirectoryThatHasSinceBecomeProtected`, `TestWatchOfATreeWithHardLinksGoesOnPastADirectoryThatHasBecomeProtected` and `TestWatchReportsAWriteThroughAnOutsideLinkWhileADirectoryBecomesProtected`.

## What it costs

Those listings, once. Nothing is read from the directory's state before its protection, so a write that reached a file there through an outside name is not printed. That file's removal is.
