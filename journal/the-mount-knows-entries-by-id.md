# The mount knows entries by ID

**The problem.** A directory's node was a path. If another machine swapped a tree in, `rm` in a working directory [emptied the new one](bugs/rm-emptied-a-tree-that-was-swapped-in.md).
The patch anchored directories that were open, but the kernel tells a mount of no working directory and no `O_PATH` descriptor. A moved file was found by comparing two trees, and then by looking at up to 50,000 entries.

**The design.** A node is an ID, and its path is a hint. One function builds each change, with `Check(path).IfID` for its directories. A lookup asks for its directory's entry in the same read.
When either finds another ID, the mount asks a node where the entry has gone, reads that path, and goes on there.

## Finding a moved ID

| option | verdict |
| --- | --- |
| a record for each entry in the registry | proves everything, but removing a tree would visit all of it |
| a new index of moves, by ID | the rename of a directory moves IDs that it does not name |
| the index of removals that `log` has | chosen. It lists the epochs that took a path or one of its ancestors away. It has gained the targets of renames and the sources of links |

The node replays those epochs on the entry's paths. Epochs from before this change lack the new keys, which can only make a search fail.

**Removals are proved too.** The plan was to fail with `ESTALE` whenever an entry is not found. But a program that removes its lock file relies on the waiters getting their lock on the dead
inode, and a temporary file is often removed while it is open. Believing "not found" would let a lying node give one lock to two machines. So the node names the epoch of the removal. The client reads the state before it,
where the entry must have one name, and replays that epoch with the node's code. It costs two more calls.

In a protected directory an epoch's list of changes proves nothing, and at first the answer there was `ESTALE`. The recorder of mounts met that once in 10,799 calls. Now the client also reads the state after the epoch,
and replays only the update that carries the one link between the two, which its writer has signed.

## Follow, or fail?

A call that took a whole path could be given `ESTALE`, on which the kernel walks again. But it does so only once, so a program would see the error after two races. The mount follows in silence, as a disk does.
Under `--stale` that is wrong, since the rename may have come ten seconds before the call. There a node that a view has shown fails, and no view is used for the next second.

## What went wrong

- **Moving the kernel's inode with the directory.** `d_splice_alias` only tries the locks that a move between parents needs, and fails the lookup if it cannot have them, as it never can during a rename between directories.
  We first moved only nodes that seemed to be in use, and then none: such a directory gets a second node. The price is that `getcwd` never learns the new path.
- **A wrong guess.** The history checker failed 31 to 48 of 600 calls with `ESTALE`, and we blamed those locks. The cause was a node that the kernel forgot while the mount was proving its rename, and that was then handed out again.
- **A removal with a condition is two changes,** and only a single one can take a name from a file whose others are too costly to reach. After `E2BIG` the mount sends it alone, on condition of the name's version.

## What it costs

By count, and not measured, as the machine was too busy for times: a second query in each lookup below the root, a check in each update, and three calls to remove a file that is open.
A quick read of a name now waits for a vouch if anything in its directory has just changed. Checking every directory above a node for the right to search has gone, since each lookup checks its own.
