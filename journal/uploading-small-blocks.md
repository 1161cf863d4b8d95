# Uploading small blocks to S3: one owner, not three

A small block travels in the Raft log, so that a save does not wait for the object store, and lands on its three owners'
disks. At first each owner uploaded its copy, with a [marker](sweeping-blocks.md). That needed no word between them, and cost
six writes. The fault campaign showed the price: with three clusters and Ceph on six cores, blocks came faster than they
went, and a node took over a minute over one round of uploads.

    taskset -c 0-5 sudo unshare -m .ci/ceph sh -c './forkguard dev campaign --mount --dir /dev/shm \
        --attacks 0 --crowd 0 --s3 $FORKGUARD_TEST_S3 --clusters 3 --faults 160'

| | requests for each block (`TestOneOwnerUploadsEachSmallBlock`) | that campaign, one run each |
| --- | --- | --- |
| every owner uploads (85fb127) | 6.00 | three clusters of four failed, after 105 faults in all |
| one uploads, and the others ask it | 2.00 | 160 faults, no failure |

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

**A bound.** A third of the cost only moves the point at which the store falls behind. So once a block has waited 8 s, and
uploads do work, a node stops putting blocks in the log, and its saves wait for the store. In the fault store-slow, which
allows 40 requests a second, one node held 403 blocks after 8 s and 351 after 16. Without the bound it held 589, then 1,765,
and 2,331 after a minute. The first form of that fault passed without the bound too, because the load's workers all ended up
waiting for their few large files; it now adds a worker that saves only small ones.

When the store is down, rather than slow, small saves still go through the log: the nodes can hold them until their disks fill.
