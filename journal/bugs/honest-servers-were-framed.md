# Honest servers were framed, and lying ones spoiled the evidence

Date: 2027-01-05. Status: current.

## How it showed

A colleague who had put a node of her own into an invitation could raise an alarm at any later time. A revoked administrator could make a
file that `forkguard evidence` called proof. And servers that forked could first raise an alarm that proves nothing, after which good evidence was thrown away.
Reviewers of the defences against hostile servers found these bugs at commit 17496af.

## The cause

The invitation's nodes were used for as long as they outnumbered the policy's. Evidence was checked against the amendments in the file, which
can stop short of a revocation. A device kept only its first alarm.

## The fix

- Once a device has met its invitation it goes by its policy alone, and drops the floors that only the invitation's nodes had signed.
- Evidence alone convicts only founding nodes, which the id covers. Any other node must also be in the policy of the home in which the check runs.
- Later evidence replaces that of a standing alarm, if it proves something to others and the old does not.

Evidence that holds a head by a node which only the other side of the fork has admitted proves nothing to a third party. That of the device on the
other side does, unless each side has added a node of its own.

## The tests

`TestAnInvitationsExtraNodeLetsNoColleagueStopADevice`, `TestARevokedAdministratorCannotFrameTheServersWithEvidence` and `TestTheServersCannotSpoilTheEvidenceOfTheirFork`.

## What it costs

Someone with no home can no longer confirm evidence against a node that was added later. He is shown its key, to compare by hand.
