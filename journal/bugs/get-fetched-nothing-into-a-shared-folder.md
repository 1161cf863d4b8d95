# `get -r` fetched nothing into a shared folder

Date: 2027-01-06. Status: current.

## How it showed

A user who was not root fetched a tree into a team's folder, which he could write to but did not own. The command failed, and fetched nothing. A tester of faults on the client's side found this.

## The cause

It changed the mode of every folder that was already there, and left out the whole folder if that failed.

## The fix

Another user's folder keeps its mode and time. It is still refused unless the fetched directory's mode lets everybody look inside.
The first fix compared only the two modes. A tester of it found that a directory of mode 750 was then shown to the folder's owner.

## The test

The scenario `get-fetches-nothing-into-a-shared-folder`.

## What it costs

Nothing.
