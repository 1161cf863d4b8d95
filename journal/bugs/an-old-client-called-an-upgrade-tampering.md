# An old client called an upgrade tampering

Date: 2027-01-06. Status: current.

## How it showed

The nodes were upgraded from commit 871394b, and an administrator made an amendment. A client that was not upgraded yet then raised the alarm, which outlasted its own upgrade.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

The first amendment by a new program puts version 3 of apply in force. To an old client, such a policy is one that the servers should have refused. The services had kept their names, so it still connected.

## The fix

The session and archive services have new names. An old client now says that the nodes run another version, and goes on once it is upgraded.

## The test

`TestEachVersionOfApplyHasItsOwnServices` fails whenever the version of apply changes and those names do not. The tester's script, which builds the old program, passes too. It is not in the repository.

## What it costs

Clients of 871394b stop working when the nodes are upgraded, and not only at the next amendment.
