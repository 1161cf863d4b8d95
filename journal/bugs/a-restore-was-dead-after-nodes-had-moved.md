# A restored cluster was dead after nodes had moved

Date: 2027-01-06. Status: current.

## How it showed

Two of three nodes were given new addresses after a backup. Restored from it, the cluster elected a leader and then never served again.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

The nodes found each other through their `membership` files or a `join` line. Once they had caught up, the backup's policy replaced both with addresses at which nobody listened.
Only an amendment could correct that, and it needs a working cluster.

## The fix

`node restore` notes the backup's nodes in `membership`. For as long as the policy still gives a node that address, the address from `membership` or the `join` line wins.
A file or a line may also be older than the backup. An address from those is ignored if the backup's own amendments show that the node had left it.

`resume` repeats the moves that were cut off, so that clients learn of them. It first connects to each such node, since a wrong address may be the very reason for the restore.

A tester of this fix found two bugs in it. A mistaken address outlived the restore, so nodes now keep trying the backup's address, and take it if the node answers there.
And nodes that differed in an address never refilled each other, since they compare a digest of their lists. That digest now leaves the addresses out.
The next tester found that a restore which is rehearsed beside the live cluster then called the live nodes, and joined them. So the backup's address is tried only if no `join` line gives the other one, and the node does not answer there.

## The tests

`TestARestoreMovesNoNode`, and the scenario `restore-is-dead-after-nodes-were-moved`. For the later bugs, `restore-keeps-a-wrong-address`, `TestNodesThatDifferOnlyInAnAddressRefillEachOther` and `TestARehearsedRestoreDoesNotLookForTheLiveNodes`.

## What it costs

`membership` is at version 2. Version 1 is read, and older programs refuse the new one.
`resume` can wait five seconds for a node that does not answer, and then leaves its address as it is.
A tester of the servers' fixes found that the new digest keeps a node from becoming ready beside nodes of an earlier program. So this upgrade [needs a stop of all nodes](../../docs/upgrading.md#old-formats).
That tester also found that a `membership` file with no list of retired nodes was refused. It is now read.

## Every node at a new address

If no node was at an address that the administrator's device knew, the nodes served but she could not reach them. Only the policy gave a device addresses, and she had to reach a node to amend it.

`forkguard settings moved OLD=NEW,...` now has a device call one address in place of another. It is a setting, and no part of `node add`, since a device with an alarm must `resume` or `recover` before it can amend anything.
A node must still prove its key, so a wrong address can only fail. The scenario `devices-cannot-find-a-cluster-restored-at-new-addresses` fails without it. That used to demand only that `node add` reach a node.
It now gives the setting, resumes after a lost save, corrects the policy, clears the setting, and reads and saves.

The cost is a step on each device. Older programs ignore the setting. If it is never cleared, the device cannot reach a later node at the old address.
