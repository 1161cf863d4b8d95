# Old states each kept a copy of a huge directory

Date: 2027-01-05. Status: fixed.

**How it showed.** A directory held 19 MB of entries. Reading one small entry of it at ten checkpoints left 176 MB in the node's memory. Any user can make such a directory, as large as the tree has room for, and any user can read it so.
A reviewer of the defences against hostile users suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** To prove anything in an old directory, a node reads all of it and hashes its trie. Each old state keeps the listings that it read last, of whatever size, and eight states are kept.

**The fix.** A state that has read a listing of over 16 MB is kept only while it is one of the latest two. The same reads now leave 44 MB.

**The test.** `TestOnlyTheLatestOldStatesKeepAHugeDirectoryInMemory` in `ledger`.

**The cost.** If more than two old states with such a directory are read in turn, each is built again for each call.

## Each read still held a whole copy

Those two states, and each call that was under way, held a whole copy. So a user whose directory took a good part of a node's memory could take the rest.

**The fix** (`ledger/huge.go`). A directory of over 16 MB is never read at once. Its leaves are hashed as its pages go by, for one or two million tags in a pass.
What stays is the outline of its trie, and the page and place of each entry. A part of the trie is opened by reading just those pages, and is checked against its hash.
A node hashes one such directory at a time, which takes a few hundred megabytes at most.

**The tests.** `TestASmallReadOfAnOldStateTakesBoundedMemory` was marked as open. `TestAHugeOldDirectoryGivesTheSameProofsAsAnyOther`, `TestEveryOldStateCanBeReadAsAHugeOne` and
`TestAHugeDirectoryThatIsPrunedDuringAReadIsNotTakenForDamage` take small directories the same way.

**The cost.** A directory with many millions of entries is read once for each pass, and reads of other huge directories wait meanwhile. A listing reads a page again for each part that it opens.
None of that has been timed. By calculation the outline still takes about 20 bytes for each entry, whatever its size. A node's own start and its search for garbage still read one whole directory at a time. No format changes.
