# A restore dropped blocks after nodes were added

Date: 2027-01-06. Status: current.

## How it showed

Five nodes were backed up, and five more were added. The cluster was then lost, and restored as the guide says. Afterwards `check` found files of the good backup gone.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

A node keeps the newest list of nodes outside its data, so after a restore it knew ten. Before there was a leader, repair went by that list: it copied blocks to the added nodes, and dropped
its own copies. Then the backup's policy took effect, and nobody asked those nodes again.

## The fix

A node drops no surplus copy until its ledger has caught up once, and the block store has been given that policy's nodes. This also covers a `join` line that lists too many nodes, and old disks on all voters.

## The test

The scenario `restore-drops-blocks-after-nodes-were-added`.

## What it costs

A node that restarts frees surplus copies a little later. After such a restore, blocks may still be copied to the added nodes for nothing.
