# A node with a new disk exceeded its memory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of overload. Catching up on a directory of some 300,000 entries took 310 MiB, with a budget of 256.

**Cause.** Not the replay of old history, as was guessed. A profile showed the directory in memory four times: as a batch (64 MB), a listing (66), trie nodes (90) and records (69). Starting without pages, giving a state and collecting garbage read whole directories too.

**Fix.** All of these now have the items go by in order, a range at a time, and the trie is built in parts (`ledger/dirscan.go`). A directory is written as it arrives, and discarded unless its hash proves right.
The node took 206 to 226 MiB. A large directory is read more than once, and one that a node holds in an older state is written anew.
The first attempt read every page for each range, and the state took 21 s to come. With an index of the pages it takes 3.2 s, where it took 3.7.

By reading, one path still holds a whole directory once: `detach`, whose batch must be atomic. It needs a large directory that changed in history
which the node replays, and yet is the same before and after.

**Test.** The scenario of this name, `TestALargeDirectoryIsGivenTakenAndLoadedInRanges` and `TestATrieThatIsBuiltInPartsIsTheSame`.
