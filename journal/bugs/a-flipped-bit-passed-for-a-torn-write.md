# A flipped bit passed for a torn write

Date: 2027-01-09. Status: fixed. More damage than one bit is mended by [a copy](../a-copy-of-the-last-sync.md).

**Found by** an independent test of the core. A sole node confirmed a save and crashed, and one bit of that record flipped. The node started without the save and said nothing, and the device raised the alarm.

**Cause.** Only a later record proved that a bad one had been synced, and an idle log gets that after a second.

**Fix.** Before the log is cut at a record that looks torn, `unflip` asks whether one bit explains its checksum. If so, the record is mended and written again.
Garbage passes that test once in 2^29 times for each of its bytes. So a record over 64 KB is reported as damage instead, and one with the zeros of a torn write is left alone.

**Not chosen.** Calling every bad record of full length damage would keep a node from starting after a torn write. A second sync for each save would tell them all apart, at twice the wait. Neither was built.

**What was left.** More than one bad bit in that record still passed for a torn write. So did one in a record that holds 512 zeros in a row, or ends in 16.

**Tests.** `flipped-bit-in-a-sole-nodes-last-record-passes-for-a-torn-write` and `TestOnlyAFlippedBitIsMendedInTheLastRecord`. `TestFlippedBit` now asks for the records that it used to let go.
