# A slow disk stopped a device from listing ahead

Date: 2027-01-05. Status: current.

## How it showed

On a busy machine, a cold walk of 1,200 files took up to 1,091 reads where it should take about 35.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

## The cause

A device lists ahead only during a run of reads with short pauses. Since reads are [sealed first](a-fork-was-only-unproven.md), each ends with a sync of the journal,
and the time of that sync counted as a pause.

## The fix

The pause begins when the sync ends. At a load of over 200, sixteen walks took 48 to 473 reads before, and 34 to 39 after.

## The test

`TestWaitingForASealToReachTheDiskIsNoPause`.

## What it costs

Nothing.
