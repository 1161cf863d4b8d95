# An audit panicked on a device whose first contact raised an alarm

Date: 2027-01-05. Status: current.

## How it showed

`forkguard audit` crashed there.
A reviewer of disks and buckets found this bug at commit 17496af.

## The cause

Such a device has an alarm but no policy, and the audit used the policy.

## The fix

It has accepted no history, so the audit reports the alarm that is there.

## The tests

The scenario `audit-panics-on-a-new-device-with-an-alarm`.

## What it costs

Nothing.
