# Going back to an old program rewrote the history

Date: 2027-01-06. Status: current.

## How it showed

A cluster was upgraded from commit 871394b, and an administrator revoked a user and saved a file. The operator then ran the old program on the nodes for a few seconds, and returned to the new one.
The revocation and the file were gone, and the administrator's device raised the alarm.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

The ledger's version had not changed with that of apply. So the old program opened the folder, could not accept its newest policy, and made another history from the log.

## The fix

The ledger is at version 4, with the same layout. A node marks its ledger when it starts, and the old program refuses that in words.

## The test

`TestEachVersionOfApplyHasItsOwnVersionOfTheLedger` fails whenever the version of apply changes and the ledger's does not. The tester's script, which builds the old program, passes too. It is not in the repository.

## What it costs

There is no way back to 871394b, even before the first amendment.
