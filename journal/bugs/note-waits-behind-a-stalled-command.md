# `note` waited behind a stalled command

Date: 2027-01-06. Status: current.

## How it showed

The servers were silent, and a `mkdir` waited for them. A `note` on the same home then waited for all of that command's `--timeout`, although it needs no server.
A tester who played the servers suspected this, and a tester of the fixes reproduced it. It was in commit cec7ac7.

## The cause

One process holds a home at a time. Only mounts and commands that stream, such as `cat`, ran other commands meanwhile.

## The fix

Any other command that has run for a second now takes `note` and `compare` as guests, and nothing else. Earlier changes to who takes guests have caused [deadlocks](two-more-deadlocks-on-one-home.md) through pipes.
These two cannot: they have read their input before they ask, they wait two seconds at most for servers, and their own process holds their output until they have ended.

## The test

The scenario `note-waits-behind-a-stalled-command`.

## What it costs

A command can exit up to two seconds later. A note that is made in the middle of another command's save may be "unproven", as beside a mount.
`resume` and `recover` take no guests, as they change the whole home. `compare` with an address still waits for the home.
