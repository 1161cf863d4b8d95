# One colleague could swell a device's floors without bound

Date: 2027-01-05. Status: current.

## How it showed

A colleague sent 600 notes, each in the name of another run of her home. All were kept until a server answered, and each rewrote the whole list in the journal.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

## The cause

Once 256 notes waited, [each run kept only two](a-note-that-could-not-be-used-was-dropped.md). But which run wrote a note rests on its author's word.

## The fix

An author who alone has 256 notes waiting counts as one run.

## The test

`TestOneAuthorCannotSwellTheFloors`.

## What it costs

If copies of one home are on two sides of a fork, and 256 of their notes wait at one device, a note from one side can be displaced. Other devices' notes never are.
