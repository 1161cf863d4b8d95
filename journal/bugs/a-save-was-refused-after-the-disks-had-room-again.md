# A save was refused after the disks had room again

Date: 2027-01-06. Status: current.

## How it showed

`TestDisksThatFillAgainAndAgain` failed once in CI, under the race detector. A `put` that began 0.3 s after all disks had been cleared was told that there was no space on the servers. Nothing was lost. CI found this.

## The cause

A node knows the others' disks from its pings, which are half a second apart. It refused saves on such a report, however old. That was found by reading: the failure did not come again in 14 runs of the old code, and the new test shows the mistake itself.

## The fix

Before a node that has room refuses a save, it asks again those that it takes to be full. Saves that wait together share one round. The failing test is unchanged.

## The test

`TestNoSaveIsRefusedOnAnOldReportOfAFullDisk`.

## What it costs

Such a refusal takes one more round trip, or up to four seconds if a full node has just fallen silent: two for a round that is under way, and two for its own.
