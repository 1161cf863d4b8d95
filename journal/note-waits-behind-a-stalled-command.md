# `note` waits behind a stalled command

Date: 2027-01-06. Status: current.

## How it showed

The servers were silent, and a `mkdir` waited for them. A `note` on the same home then waited for all of that command's `--timeout`, although it needs no server.
A tester who played the servers suspected this, and a tester of the fixes reproduced it. It was in commit cec7ac7.

## The cause

One process holds a home at a time. Only mounts and commands that stream, such as `cat`, run other commands meanwhile.

## What is left

No fix was tried. Every command would have to take guests, and earlier changes to who does so have caused [deadlocks](two-more-deadlocks-on-one-home.md). Nothing false is said, and interrupting the other command ends the wait.
The scenario `note-waits-behind-a-stalled-command` is expected to fail.
