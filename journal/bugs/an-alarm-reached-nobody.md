# An alarm reached nobody

Date: 2027-01-05. Status: current.

## How it showed

`on-alarm` was not run on a full disk. An auditor exited at its alarm, so its metrics never showed it. With every node down, no alert paged.
A reviewer of accidents with honest servers found these bugs at commit 17496af.

## The cause

The command was started only if its log could be made. `audit --follow` treated an alarm as any error. `ForkguardNoLeader` had no series left to judge.

## The fix

The command runs without its log. With `--monitor` or `--listen`, an auditor reports its alarm and stays, as `listen` does, and exits with code 4
when it is stopped. The alert also fires when no node is up.

## The tests

The scenarios `on-alarm-is-not-run-on-a-full-disk`, `auditors-alarm-never-reaches-its-metrics` and `nobody-is-paged-when-every-node-is-down`.

## What it costs

A supervisor that waited for such an auditor to exit must watch the metric or use `on-alarm`.
