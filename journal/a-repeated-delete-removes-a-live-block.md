# A delete that a gateway repeated removed a live block

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. The sweep deletes a dead block and hears of success. The block is stored again, and a first try of that delete then arrives.

**Cause.** An object was named by its hash alone, so a name was used again. The sweep kept a copy only after a delete that it saw fail.

**Fix.** Each object gets a name of its own, `blocks/NAME.d/SERIAL`, and is deleted only once a sound one with a greater serial is there, or nobody has used the block. So a delete may be carried out at any time, and any number of times.
Objects under the old names are still read and freed, and nothing is migrated. The rule to send a delete only once is gone, as are the day in the trash and the owners of its copies.

| tried, or not taken | why not |
| --- | --- |
| a tombstone for a day, beside which a user stored a spare copy | Built first. It left a delete that was over a day late, or from a bucket too full for the tombstone. |
| keep every freed block in the trash for a day | A full bucket would get no room back. |
| delete on a condition | An ETag is a hash of the contents, so the new object has the old one's. |
| tombstones for ever | One object for each block that ever was: up to 260 million a day at the peak. |
| random names, with no order | After a restore all nodes upload the same blocks at once, and none could drop a duplicate without risking the last. |

**Cost.** A read from the store takes a listing before its `GET`. A put takes one after its write, and each look for a block is a listing in place of a `HEAD`. Amazon charges for a listing as for a write.
On a Ceph of one disk, on a crowded machine, two runs of `BenchmarkS3/small` each gave 830 and 1,230 puts a second before, and 680 and 810 after. Reads fell from 690 and 1,130 a second to 310 and 160.
Under twice that crowding, a single call to put 1,500 small blocks ran out of time twice in three runs, and had not before. Large blocks were not timed.
An earlier release cannot read the new objects.

The store is still trusted not to repeat a *write* after a sweep has freed its object, and then that delete as well.

**Tests.** `TestADeleteThatHasNoTombstoneRemovesNoLiveBlock` and the others in `bucket/repeated_delete_test.go` repeat every delete that the store was sent, and fail if a name is used again.
`TestABlockOutlastsAnyOrderOfSweepsAndLateDeletes` mixes sweeps, uses, refusals and late deletes.
