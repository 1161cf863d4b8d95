# Protecting a directory ended a `watch`

Date: 2027-01-06. Status: current.

## How it showed

A `watch /` was behind while a directory was used, emptied and made protected. It ended with an error, and printed none of the changes that it had missed. A tester of the fixes to `watch` found this. It was in commit cec7ac7.

## The cause

To spell a name, the watcher reads an old state. That is refused for a state from before the protection.

## The fix

Such a name is printed as `?`, like one whose state has expired.

## The test

`TestWatchGoesOnPastChangesInADirectoryThatHasSinceBecomeProtected`.

## What it costs

Nothing. If the watched tree holds hard links, the watcher must also compare two states, and still ends with that error (`TestWatchOfATreeWithHardLinksGoesOnPastADirectoryThatHasBecomeProtected`, expected to fail).
