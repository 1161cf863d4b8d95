# A delete that a gateway repeated removed a live block

Date: 2027-01-09. Status: fixed. The fix below is replaced by [deleting by version](../deleting-by-version.md).

**Found by** a review of the limits that the manual states. The sweep deletes a dead block and hears of success. The block is stored again, and a first try of that delete then arrives.

**Cause.** An object is named by its hash alone, so a name is used again. The sweep kept a copy only after a delete that it saw fail.

**Fix.** A confirmed delete leaves an empty tombstone for a day. Whoever uses the block beside one also stores it in the trash, under a new name, where readers already look. A sweep that puts a block back keeps its own copy.
That costs a `HEAD` for each put, beside the write, and one after each claim. Each freed block costs one more write and one more delete.

| not taken | why |
| --- | --- |
| keep every freed block in the trash for a day | A full bucket would get no room back. |
| delete on a condition | An ETag is a hash of the contents, so the new object has the old one's. |
| tombstones for ever | One object for each block that ever was: up to 260 million a day at the peak. |

**Tried and undone: a new name for every object** (ab270ac4). A block was `blocks/NAME.d/SERIAL`, and an object went only once a later one was there. That needed no tombstone and no migration. The marked test passed,
as did a random mix of sweeps, uses and late deletes, on a store in memory, and the other tests on Ceph and MinIO. But a reader knows only the hash, so each read rested on a listing:

- An independent test gave MinIO the prefix `/team`. It drops that slash from an object's name, and its listings then found nothing. Every confirmed small file read as tampering, with no fault at all.
- On a Ceph of one disk, on a crowded machine, small reads fell from 690 and 1,130 a second to 310 and 160, in two runs. Small puts fell from 830 and 1,230 to 680 and 810, and a large batch twice ran out of time.

A next attempt should have each put find its own object in a listing, and needs a way for such a cluster to go on saving.

**Tests.** `TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock`, `TestARepeatedDeleteRemovesNoBlockThatWasClaimedDuringTheSweep`.
