# An interrupted `rm` on a mount removed newer work much later

Date: 2027-01-06. Status: current.

## How it showed

Alice's machine was cut off, and she ended a hanging `rm` with Ctrl-C. Fifteen seconds later Bob replaced the file. When her link came back, his file was removed, and nothing was logged.
A tester of faults on the client's side found this.

## The cause

[A stale removal is withdrawn](a-host-sent-a-failed-removal-much-later.md) once its caller has given up. The mount's updates were exempt, on the assumption that it always waits for their outcome. It does not if the call is interrupted.

## The fix

The exemption is gone. A removal whose caller still waits is sent as before.
As with commands, a removal that is already in a live connection or at the servers cannot be withdrawn, and a rename is not withdrawn.

## The test

`TestAPatientRemovalThatWasInterruptedIsNotSentMuchLater`.

## What it costs

Such a removal must be made again.
