# One failed open made a node panic without a reason

Date: 2027-01-06. Status: current.

## How it showed

When the ledger's next write-ahead file could not be created, the node died of a panic that named neither the file nor the error. Nothing was lost.
A tester who checked the promises under disk errors found this at commit cec7ac7.

## The cause

Pebble cannot go on without that file, and panics while it has let go of a mutex. The second fault then hides the first.

## The fix

The node stops by itself before Pebble sees the error, with the message that it gives for other writes which the ledger cannot do without.

## The test

`TestALogThatCannotBeCreatedStopsTheNodeInWords`.

## What it costs

Nothing. The node still stops, and must be started again.
