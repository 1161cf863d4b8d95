# What a restarted voter cannot know

Two scenarios were expected to fail. Each asks a node to act differently in two runs that look the same to it.

## Three voters, one down, and a second crashes

- Run 1: A is down. B crashes, and restarts on its own disk. B and C have every save.
- Run 2: A and B commit a save while C is cut off. A dies. B restarts on a copy of its disk from just before that save.

B's disk and C's memory can be the same in both, byte for byte, and A is silent in both. If B and C serve in run 1, they serve in run 2, and a confirmed save is gone.
So surviving an old disk and going on exclude each other here. Forkguard keeps the first promise.

| option | why not |
| --- | --- |
| Trust the disk, as etcd does | Loses the save in run 2. |
| Have C decide, if it was in step with A until A died | It cannot know that: A and B may have committed just after its last message. If C leads, it has every entry of its term, but a silent A may have been elected since, by a vote that B has forgotten. An orderly stop leaves word of that with C, and that case does go on. |
| Commit only on all three | Then one dead node stops the cluster. |
| Drop the dead voter, so that B and C are the voters | It helps only once ten seconds have passed, and a cluster of two stops if either dies, even after the third is back and before it votes again. Not built. |

Five voters have room for one silent node and one doubted disk. `three-nodes-stop-with-a-majority-up` now plays both runs, and demands what holds: no answer, a reason, and no loss once the third is back.

## A first node whose whole folder goes back

- Run 1: a file system has one node. It restarts. A device that last worked before that reads a file.
- Run 2: the same, but the cluster grew to three nodes and saved more. Then the first node's folder, with `key` and `membership`, was put back, and the other two are cut off.

The node and that device are the same in both. Only the later nodes, and devices that worked since, know more.

| option | result |
| --- | --- |
| Later nodes introduce themselves | Built earlier. It ends run 2 as soon as one can reach the node. |
| Devices that know of later nodes tell the node | They already refuse its answers, with an alarm. It does nothing for the device above. |
| A new key or cluster id when the cluster grows | The old folder has the old one, and the device above still trusts that. |
| Notice a copied folder by its inode | It would pass the scenario, which uses `cp`, and miss the snapshot of a virtual machine, which is how this happens. It would also stop every single node that was moved. |
| A sole voter waits, at each start, for every administrator's device | This does end it, since one of those signed the growth. But no single node would then survive a reboot unattended. |

None was taken, so this is a limit, and `first-node-with-old-folder-serves-while-cut-off` demands what does hold. It needs a folder from a time when the node was the only voter: at the founding, or after a rebuild or a shrinking to one node.
