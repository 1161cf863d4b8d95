# Purging a leaked file

Date: 2027-01-08. Status: current.

**The problem.** A secret that was saved by mistake stays readable for the retention period, and for ever in a snapshot. The history is signed, so it cannot be
rewritten, and a reader takes a missing block for tampering.

**Options**, weighed on paper. In each an amendment carries the administrator's signature.

| the policy lists | for | against |
| --- | --- | --- |
| a file's ID | 8 bytes | nodes must search all history, and a reader cannot tell which blocks they may deny |
| every block | all bytes go at once | 3 MB in every device's policy for a file of 100 GB; blocks that other files share are lost |
| roots, which the collector then takes for dead | nothing shared is lost | readable for up to two days, and a pack or the log may keep the bytes for ever |
| **roots, which are also erased at once** | 32 bytes a version; nothing is readable after seconds | a large file's other blocks take room until they are collected |

Each block has a random key that only the index above it holds. So erasing the root is enough, and a block that another file shares stays readable through that file's index.

**Where the bytes were.** Dropping a block from a pack's index leaves it on disk until a quarter of the pack is garbage, and a restart finds it again. So such packs are rewritten.
A small file is also in the Raft log, of which a voter keeps 128 MiB: on a quiet cluster, for ever. So each node compacts its whole log, ends the segment, and compacts
again. A node that was down then needs a snapshot. A node records that it is done only after a second pass, five minutes later, for writes that were under way.

**Harm to other files.** The first plan was to purge whatever the path had held. But a restored version, or a copy made without uploading, shares its root. A short version can be a whole block of a longer file.
And a writer can name any block as a root, and then ask for a purge. So the plan lists the present tree and reads every large file's indexes, and leaves out what is in use.
With 100,000 empty files that took 0.8 s (`BenchmarkSpace`, load average 125); the reading of indexes was not timed. Other files' old versions are not spared, since the copy of a leaked file is leaked too.

**A plan gets old.** A version that was restored after the plan was erased as a present file. Listing the tree again would leave a gap as long as that listing.
So `Purge` reads the epochs since the plan, and then those since that reading; it lists the tree only if some have expired. Neither was timed.
That left a few round trips open, which [a bar](bugs/a-purge-raced-with-saves.md) has since closed.

**Not built.** Nodes do not report to the administrator that they are done, except in their logs. Devices do not clear their caches, though they refuse to read a purged version from them.
