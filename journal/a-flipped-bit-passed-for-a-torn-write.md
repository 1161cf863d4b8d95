# A flipped bit passed for a torn write

Date: 2027-01-09. Status: open.

**Found by** an independent test of the core. A sole node confirmed a save and crashed, and one bit of that record flipped. The node started without the save and said nothing, and the device raised the alarm.

**Cause.** Only a later record proved that a bad one had been synced, and an idle log gets that after a second.

**Test.** `flipped-bit-in-a-sole-nodes-last-record-passes-for-a-torn-write`.
