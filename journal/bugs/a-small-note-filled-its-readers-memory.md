# A small note could fill its reader's memory

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). A developer found this bug by reading, while letting revoked devices [appeal](a-thief-stopped-gossip-by-revoking.md).

**How it showed.** A note of 19 KB took 200 MiB once it was parsed. With 1,024 endorsements it would take 4 GiB, and any colleague can send one to a device that listens.

**The cause.** A vector is sent as its counters that are not zero, so a few bytes can stand for 4 MiB. A note has one for each endorsement, and the decoder's limit on memory does not count them.

**The fix.** Once the endorsements of a note have given 2^23 counters, the reader skips the vectors of the rest (`verify/note.go`). A device whose own have that many
[looks for forks itself](a-long-lineage-hid-a-fork.md), as it does if they are too long to send.

**The test.** `TestASmallNoteCannotFillItsReadersMemory`.

**The cost.** None for a team of 4,000 devices, however many nodes it adds. A note's vectors can still take about 40 MiB.
