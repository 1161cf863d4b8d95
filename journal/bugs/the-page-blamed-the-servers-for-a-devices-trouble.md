# The page blamed the servers for a device's own trouble

Date: 2027-01-06. Status: current.

## How it showed

With a full home, or on a revoked device, the page of `forkguard web` had the headline "No answer from the servers". A tester of faults on the client's side found this.

## The cause

It had one headline for every failure but tampering.

## The fix

That headline is kept for silence. Any other failure has "This device cannot work", above its error.

## The test

The scenario `page-blames-the-servers-for-a-revoked-device`.

## What it costs

Nothing.
