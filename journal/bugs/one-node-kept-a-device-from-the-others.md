# One node kept a device from the others, or failed its audit

Date: 2027-01-05. Status: current.

## How it showed

One hostile node held a session for ever, with padding or a few true epochs, or voided every update of a device that never left it. One that said
"expired" failed an audit as tampering. A live file that the servers had destroyed was called expired.
Reviewers of the defences against hostile servers found these bugs at commit 17496af.

## The cause

Any large reply or long replay counted as progress, without end, and a void counted as an answer. The audit believed the first refusal. A quick
answer is dated by the accepted head, which can be older than the horizon.

## The fix

- A reply with no epoch is no progress. Epochs without an answer count for 20 s, and longer after each change of nodes, up to 160 s. The next node goes on from where the device is.
- A device changes nodes after a void that neither outdated keys nor a full disk explains.
- An audit goes to the horizon only after as many refusals as there are nodes.
- Before a version is called expired, its path is looked up again. If it is still there, its loss is tampering.

## The tests

`TestPaddingIsNoProgressAndTrueEpochsAreOnlyForATime`, `TestADeviceLeavesANodeThatVoidsItsUpdates`, `TestOneNodeThatSaysExpiredFailsNoAudit` and
`TestALiveFileThatWasDestroyedIsNotCalledExpired`.

## What it costs

A device that is far behind changes nodes now and then while it catches up. An audit that the horizon has overtaken first asks every node.
