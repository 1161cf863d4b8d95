# A restore left out the blocks of retired nodes

Date: 2027-01-06. Status: current.

## How it showed

Eight nodes were backed up, and three were then retired and discarded. The other five were restored from that backup, each with no warning. About one file in fifty was then on no node.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

Each node took the blocks that it owned under the backup's policy. Nobody took those whose three owners were the retired nodes.

## The fix

A node also takes what it would own without the nodes that its `membership` file has as draining or removed.
A tester of this fix found that the file forgot them once the restored node had run, so that a second restore left the blocks out again. It now keeps a list of them.

## The tests

The scenario `restore-leaves-out-retired-nodes-blocks`, and `TestARetirementIsKnownAtASecondRestore`.

## What it costs

Such a restore copies more. A node that has lost `membership` cannot know who was retired, nor can one with an old copy, so [all now take all blocks](a-restore-without-membership-left-out-blocks.md) unless told otherwise. The guide also says to make a new backup after retiring a node, and to keep its key for as long as older backups are kept.
