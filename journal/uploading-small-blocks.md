# Uploading small blocks to S3: one owner, not three

A small block travels in the Raft log, so that a save does not wait for the object store, and lands on its three owners'
disks. At first each owner uploaded its copy, with a [marker](sweeping-blocks.md). That needed no word between them, and cost
six writes. The fault campaign showed the price: with three clusters and Ceph on six cores, blocks came faster than they
went, and a node took over a minute over one round of uploads.

    taskset -c 0-5 sudo unshare -m .ci/ceph sh -c './forkguard dev campaign --mount --dir /dev/shm \
        --attacks 0 --crowd 0 --s3 $FORKGUARD_TEST_S3 --clusters 3 --faults 160'

One upload for each block took the store's requests from 6.00 to 2.00 (`TestOneOwnerUploadsEachSmallBlockToS3`). That was not
enough. These are all the runs of that command, in order, on a shared machine whose other work also used those six cores:

| | result | slowest fault that passed |
| --- | --- | --- |
| every owner uploads (85fb127) | three clusters of four failed, each on a round of uploads | |
| one uploads; saves go straight to the store once a block has waited 8 s (5fdc77d) | passed once, and then one cluster failed on a round | 52 s |
| and a replayed block is looked for before it is uploaded | one failed on a round | 69 s |
| and floods are stopped early, and saves queue for the store | passed once; after a small change, a user got nothing saved for 65 s in a flood | 36, 50 s |
| saves wait for the node to catch up instead, and receipts are on disk | passed three times of three | 19 s |

**Not built.** Many blocks in one object would cost less still, but needs an index from names to objects that outlives the
nodes, and a sweep that rewrites objects while others use them. The others could look in the store and not ask the uploader,
but that takes two more requests each, since an object without a fresh marker may be garbage that is about to go. The marker
cannot be left out for a block that seems new: the same bytes may be in the middle of a sweep.

**What counts as uploaded.** "I have uploaded that" is not enough, as it may be about an earlier save of the same bytes. The
first plan compared times: was the marker written after my copy arrived? But a node that replays the log gets all its copies
late, and would upload them all again. So nodes compare entries of the log. An upload will do if it began after the entry that
brought the block was committed, which is just what a node's own upload gave before.

That leaves uses that are not in the log. A question about a waiting block used to raise its time of use on the disks that
answered, and their later uploads wrote the marker. Now those nodes may never upload. So with S3 every such question writes a
marker itself, and uploads the block if need be (`TestAUseOfAWaitingBlockIsMarkedInS3`).

A node leaves a block to a better owner only while that one says that it has it and can reach the store. All else ends in an
upload of its own: silence, a restart, or a backlog beyond the 65,000 blocks that it is sure to remember. So a mistake costs
writes, and no copy goes before the store has the block. A round still ends only when all that was on the disk at its start
has gone, whoever uploaded it, so the campaign's demand means what it did.
At first it did not quite: after a pass that failed, any pass that worked cleared the count of unsettled blocks, even one that
left old ones behind, and a round passed over what had come in the 100 ms before it. The runs in the table were made with both
gaps open (`TestBlocksStayUnsettledUntilARoundHasSeenThemOffToS3`).

**Replays.** A node that has lost its ledger replays the log, and gets up to 4,000 old blocks at once in the campaign. If its
peers have restarted, none knows that those were uploaded, and new blocks waited behind them. So an object now says which entry
brought it, and one look replaces two writes; such strays also get only part of each pass. On the starved store even the looks
ran at 15 to 130 a second, so nodes now keep their receipts on disk too, and the look is for when those are lost.

**Holding saves back.** A third of the cost only moves the point at which the store falls behind, and one cluster's flood slows
the store for all. The first failure with one uploader was put down to a replay alone. The next had none that its logs showed,
and fell in another cluster's overload.

- Sending saves straight to the store after 8 s let 8 s of a flood in, and then had up to 64 requests a node compete with the
  uploads that were already late. A node now looks ahead, from its count of blocks and the time that an upload takes.
- A queue for eight turns at the store was unfair. A save that had joined it stayed there, behind a flood's hundreds,
  though its node caught up every few seconds and newer saves then went through the log.
- Now a save waits for either a turn or the node's catching up, so no queue outlives the backlog. After 16 s, or if its upload
  fails, it goes into the log after all. So this is a brake and no hard bound, but it never fails a save.

In the fault store-slow, which allows 40 requests a second, a node with no brake held 589 blocks after 8 s, then 1,765, and
2,331 after a minute. With the first brake it held 403 and then 351. The first form of that fault passed with none, because the
load's workers all ended up waiting for their few large files; it now adds a worker that saves only small ones.

When the store is down, rather than slow, small saves go through the log at once: the nodes can hold them until their disks fill.
