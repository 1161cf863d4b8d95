# The next command missed an update that then applied

Date: 2027-01-06. Status: current.

## How it showed

Beside a mount, a `put` was cut off from the servers, and said that the device's next command would settle its update. That command showed the old file, and the update applied afterwards.
A tester of faults on the client's side found this.

## The cause

Reads wait only for updates of an earlier run. But a mount runs its home's commands, so this one was of the same run. It waited for its keys to be confirmed, and the read overtook it.

## The fix

The reads of a command that runs in another process first wait for the updates whose callers have given up (`client.SettleFirst`).

## The test

The scenario `next-command-misses-an-update-that-then-applies`.

## What it costs

Such a command waits as long as one with a process of its own would. Reads through the mount, and those of a Go program that does not use `SettleFirst`, can still overtake such an update.
