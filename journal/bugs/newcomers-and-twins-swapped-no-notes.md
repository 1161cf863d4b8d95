# Newcomers and copies of a home swapped no notes over the network

Date: 2027-01-05. Status: current.

## How it showed

A device on a fork would neither call nor answer anybody who had joined since. Two copies of one home would not swap notes with each other.
Reviewers of the defences against hostile servers and of accidents with honest servers found these bugs at commit 17496af.

## The cause

Each end wanted the other in its own policy, which the servers can keep from it. A device took any peer with its own key for itself.

## The fix

If either end does not know the other, the caller begins again with an introduction: the amendment that enrolled it, and those that its
signer's office rests on. The listener answers with its own. Only an administrator who is in office in the reader's policy counts, and a key
that the reader has as revoked stays refused. An introduction also holds a number that is new with each run, which tells a copy from the device itself.

A caller is a stranger until it is introduced, so it may send only 5 KiB. If it was approved in one amendment with dozens of others, that was not enough,
and it was turned away. It now calls a third time, for a service under which two strangers at a time may send 2 MiB. That holds an approval of over 10,000 people. Copies find each other only through the `peers` that they are given.

## The tests

`TestNotesPassOverTheNetworkToWhoeverJoinedAfterAFork`, `TestANewcomerFromALargeApprovalCanCallAcrossAFork`, `TestOnlyAnAdministratorInOfficeIntroducesADevice`, and the scenario `copies-of-a-home-never-swap-notes`.

## What it costs

A second connection and one more round trip, only between such devices, for the new service `forkguard1/introduced-notes`. A caller shows
its enrolment, with the names in it, to a listener that it does not know yet.
Strangers can make a listener take in 4 MiB at a time. If they keep both places busy, a newcomer from a large approval is turned away, and must be called or swap notes by hand.
