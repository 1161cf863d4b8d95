# Counting blocks before a node is removed

## The problem

`node remove` of a node that was down asked the others whether they had "made up" for it. Each could speak only for the blocks that it held,
so nobody spoke for a block that the dead node alone had. Four patches then guessed at that case: refuse if two are down, want one active node that had been refilled,
allow at most one unrefilled node with a higher number, and hold back the last node with S3. Two tests still lost data
(`remove-discards-the-only-copies-beside-late-starters`, `TestNobodyMakesUpForTheLastNodeWithS3WhileItIsDown`). For the same reason
every node said "ready" after three disks had taken files with them. Only the ledger knows which blocks should exist.

## Options

| | |
| --- | --- |
| A fifth guess, from the order in which nodes started | Not built. Any rule over nodes' states is silent about a block that no running node has. |
| Count inside the call for a node's status | A trial of 80 lines passed the scenario. It fits only a tree that can be walked in a second, knew nothing of S3, and its questions counted as uses, which would have kept garbage alive. |
| Have the client read everything, as `check` does | Verifies, but moves all the data, covers one state, and waits for ever while a node is silent. |
| Every node counts its own share | Each would still walk the whole history and read every index, 40 times the work. |
| **One node walks, and asks the others in batches** | Chosen. The leader does it in the background, since there is exactly one and it has caught up. |

## What the count has to get right

- **It is no use of a block.** Questions carry the greatest age, and in S3 they write no mark.
- **Nodes are not asked at one instant.** A third copy may be on its way, or a block may change hands. So what is not whole is asked about again a second later.
  If an index block turns up only then, its children were never counted, so it counts as short and a removal tries again.
- **Other nodes sweep meanwhile.** A block that expires during the count looks lost. So the node catches up, and walks again to see which lost blocks are still live. That walk also finds their files.
- **A lost index must not stop the walk.** An ordinary read waits for silent nodes, and its second round adds an epoch. The count first asks who has the index.
- **Uploads in flight are in no state yet.** A node that is up hands them over with everything else. For one that is down, the count is preceded by the fence that sweeps use,
  which voids updates whose blocks were looked for earlier. A later look does not accept copies on draining nodes alone. The fence can fail a save that would have been fine,
  so it is put up only for a node that is down, and once for each policy.
- **A cache may have the last copy.** At first the count looked only at disks, and its scenario failed now and then: it named a file that `check` could read,
  because the index block was still in the memory of the node that had checked the update. Now each node keeps the lost blocks that it has cached, and repair spreads them.
- **Servers know no names.** They give the first 8 bytes of each lost version's root, and the client matches those against a listing.

## Giving up

Requiring no lost block would keep a dead node in the policy for ever. `--force` was the only way out, and told nothing. `--accept-lost N` takes the number that the refusal printed,
fails if more are lost by then, and still waits until all the rest have their copies.

## Cost

A removal takes one checkpoint and one walk more. In the background the walk is held to a quarter of a core and to repair's 65,000 blocks a second,
and that budget is what bounds it: five nodes on one busy machine counted 297,000 blocks in 4.4 s, and removed a node that held 178,000 in 20 s.
By that rate 12 million blocks take three minutes, and old versions add to it. Nothing that large was counted.
The walk holds up the pruning of that node's history, since the two may not run side by side.
