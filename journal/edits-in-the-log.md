# Small edits ride in the log

Date: 2027-01-10. Status: current.

**Problem.** A synced write of 4 KB in a large file took three to four times as long as a `mkdir`. Its segment and indexes came with the update, but the node first stored them on their owners, with a sync of their packs, and only then proposed it.
[Small files](small-files.md) have long gone through the log. Indexed ones did not, since the node must look for the blocks below an index, and read that from the store.

| option | |
| --- | --- |
| Store and propose at once | An update that is ordered cannot be made void if the storing then fails. Not built |
| **Read the indexes from the request, and let the log carry them** | Chosen, while their size times the number of nodes is at most 384 KB |

**The trap.** A node remembers for ten seconds which blocks it has found, so that an edit does not search the whole file. An update can pass its check and never be ordered.
Had its blocks counted as found, a second update could name them without bringing them, and the servers would be blamed for a lost file. Not to remember them at all would make each edit ask the owners about the last one's.
So they are noted when the node sees its own item in an epoch. Every node keeps an ordered item's blocks, whatever becomes of its updates.

**Left out.** Under a quota the node asks the store for sizes, and in two zones being ordered does not mean being in both. There an edit is stored first, as before. An update that fails its check takes no blocks into the log.

FIGURES
