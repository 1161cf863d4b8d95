# Finding a tree unchanged without a guess

Date: 2027-01-08. Status: current.

**The problem.** `put -r` of an unchanged tree listed each directory, and asked about each file's blocks in calls of its own. `get -r` fetched every file again.

**Options.**

| | misses a change | the home holds | |
| --- | --- | --- | --- |
| sizes and times, as rsync does by default | [yes](bugs/put-r-skipped-changed-files.md) | nothing | not built |
| an index of ctimes and inodes, as git has | a write through a mapping, or in the same tick | names | not built |
| a record that a local digest and a saved hash were equal | no | hashes, for each set of flags | not built: it needs a second way to compare |
| **each listing, as the servers sent it, under its hash** | no | encrypted entries | chosen |

A listing is a fact about its hash, so it serves any folder, any flags and both directions, and losing it costs only a round trip. Each local file is still read and encrypted as the saved one was.
Protected directories are always listed, since their check is of the chain and not of the hash. Reads under a lease are not used, since a lease says nothing of what is further down.

**Measured** with the commands, 10,000 tiny files in 506 directories, three local nodes, a load average of about 160, one run each:

| | ee36c88 | now |
| --- | ---: | ---: |
| first `put -r` | 1.4 s | 3.5 s |
| unchanged `put -r` | 2.5 s | 0.7 s |
| first `get -r` | 6.9 s | 6.3 s |
| unchanged `get -r` | 7.3 s | 0.8 s |

**Listing after a put costs.** Without it, the second `put` would list the whole tree, and only the third be quick. By itself, in four alternating runs, it took the first `put` from 1.2-1.4 s to 2.0-2.4 s,
mostly in the kernel, making a file for each listing. With those made one at a time it is from 1.0-1.1 s to 1.4-1.9 s. One file for many listings should take most of the rest, and was not tried.

**Asking about blocks.** `put -r` mends a file whose blocks are lost, and so may not pass over one unasked. The call that also reads a sole copy takes 16 blocks, or 6,250 calls for 100,000 files.
Files of one block now go 4,096 to a call that only counts copies, but for 512 picked at random. With several copies the two calls give the same answer, less a second node's opinion. With one copy, a damaged small file in a large tree is
mended only by chance. These questions are all that `put` has more than `get`: 18 to 20 round trips against 4, for 100,000 files. The count is an upper bound, since it takes any bytes read after a write for its answer.
The 3.2 MB of hashes were sent two or three times over, most likely by hedging on the busy machine.

**Deleting last.** rsync deletes as it goes, and stops once it has met an error. With many directories walked at once, that would make the outcome depend on the order. So nothing goes until all else has succeeded.

**Against rsync 3.5.0.** About 60 lists of patterns excluded the same entries. Of 400 random pairs of trees, 399 ended the same in both directions. In the other, rsync let an empty directory give way to a file without `--delete`.
Released versions promise to remove nothing, so that difference stays, and the test now has no empty directories in the target in those cases.
