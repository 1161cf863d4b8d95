# Old states each kept a copy of a huge directory

Date: 2027-01-05. Status: partly fixed.

**How it showed.** A directory held 19 MB of entries. Reading one small entry of it at ten checkpoints left 176 MB in the node's memory. Any user can make such a directory, as large as the tree has room for, and any user can read it so.
A reviewer of the defences against hostile users suspected this bug, and a [reviewer of earlier doubts](reviewing-doubts-about-commands.md) reproduced it.

**The cause.** To prove anything in an old directory, a node reads all of it and hashes its trie. Each old state keeps the listings that it read last, of whatever size, and eight states are kept.

**The fix.** A state that has read a listing of over 16 MB is kept only while it is one of the latest two. The same reads now leave 44 MB.

**The test.** `TestOnlyTheLatestOldStatesKeepAHugeDirectoryInMemory` in `ledger`.

**The cost.** If more than two old states with such a directory are read in turn, each is built again for each call.

**Still open.** Those two states, and each call that is under way, hold a whole copy. So a user whose directory takes a good part of a node's memory can take the rest.
Ending that takes hashing a directory while its layers are merged, and finding a part of it again by its pages. That was not built. `TestASmallReadOfAnOldStateTakesBoundedMemory` is marked as expected to fail.
