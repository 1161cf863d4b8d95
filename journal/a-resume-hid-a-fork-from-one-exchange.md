# A `resume` hid a fork from one exchange

Date: 2027-01-06. Status: current.

## How it showed

Bob and Carol had each finished a read on their own side of a fork. An administrator resumed on Bob's side. The servers moved him past that on true vouches, with no vector, and fell silent.
In an exchange of notes he called hers stale, and she called his unproven. No user's key was needed. A tester who played the servers found this at commit cec7ac7.

## The cause

A note left out a standing of an earlier generation than its head. That standing held the counter which proved the fork.

## The fix

The note keeps it. A standing is on the same history as its head, so a clash with it is a true one. Such a note is still not sealed, and so is never called consistent.

## The test

`TestAJumpPastAResumeHidesNoFork`.

## What it costs

Earlier programs refuse such a note as unusable.
