# A home that failed for a moment left a gap in the order of updates

Date: 2027-01-05. Status: current.

## How it showed

A program submitted a copy into a protected directory, and then the removal of the original. A write of the journal failed in between. The copy was dropped, and the removal applied.
A failure at another moment had a saved update reported as failed, without "may still apply".
Reviewers of accidents with honest servers and of the client found these bugs at commit 17496af.

## The cause

A failure ends every update in the slow lane, but did not record that their callers had yet to learn of it, so later updates were taken. And the lane let go of the mutex between
learning an outcome and handing it over, when the update already counted as unsigned again.

## The fix

Each update that a failure ends refuses later ones until its caller has waited for it, as a void one does. An outcome is handed over before the mutex is let go.

## The tests

`TestNoUpdateIsTakenUntilADroppedOneHasBeenSeen` and `TestAFailureDoesNotReplaceTheOutcomeOfASavedUpdate`.

The first reproduction blocked the writing of a new journal, and needed a large update to be taken all the same. `Submit` now makes room in the journal before it signs,
so it refuses that update at once, and nothing later is left to drop. The first test above causes the failure directly, and demands more: the removal must be refused.

## What it costs

An update that is submitted in the moment before that caller has woken is refused as not saved.
