# `watch` missed changes before a change of readers

Date: 2027-01-06. Status: current.

## How it showed

A `watch` was paused while its file was written and removed, and while the directory above then got readers of its own. When it went on, it printed neither change, and no error.
A tester of the clients found this at commit cec7ac7.

## The cause

New readers mean new keys, and so new tags for the path. The watcher held all unreported changes against the newest tags.

## The fix

When the policy has changed, it works out the tags of each era since its last report, as `log` does. It fails if it may not read one of those.

A tester of this fix found that a watch of that directory, or of one above, printed `?` for the names in such changes. A name that the present keys do not open is now tried with those of its own epoch.

## The test

`TestWatchReportsWhatHappenedBeforeAChangeOfReaders`.

## What it costs

After an amendment, a watcher below a private directory fetches the amendments once more.
