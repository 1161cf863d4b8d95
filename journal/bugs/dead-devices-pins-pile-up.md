# Dead devices' pins pile up

Date: 2027-01-09. Status: open, but it now takes fifty times as many devices.

**Found by** a review of the documents. By arithmetic, newcomers get no answer from about a million pins on.

**Cause.** Only a device's own signature ends its pins, and one that is revoked or lost never signs again.

**Tried, in `model/pins`.** Each rule below was built there, and its search finds the failure.

| rule | result |
| --- | --- |
| Pins expire. | A false alarm. |
| A revocation ends its device's pins. | A false alarm, or [a hidden fork](../pins.md#simpler-designs-that-fail) if it also raises `seen`. |
| A revocation keeps only the newest, as the test asks (`revokedKeepAll`). | A false alarm. The device's note may name any of its pins, since it need not have received the later receipts. |

So while notes are judged as they are, every pin must stay. Moving old pins behind a hash might spare newcomers their size, but changes headers and notes. That was not built.

Two more were reasoned through, and not modelled. If nodes could end a pin because the device has *received* a later receipt, hostile ones could claim that of any device, unless it signs, which is a release.
Keeping only the oldest pin hides every fork after it. So what the test asks for costs P5 or P7 for that device's notes. Jobs leave no pins, and any other device at most 256.

**So their growth is bounded instead** (2027-01-10). The cap on a device's pins halves with each 32,768 in the tally, down to 4, and devices sign and nodes release to match. Nothing that is hashed, signed or judged changes.
By arithmetic, 3,900 devices that died at the cap could fill a frame, and now it takes about 200,000. That is eight times the largest team that is aimed at, and from there on each leaves at most 136 bytes.
Requests that are in flight can pass the cap by a few, and a device's saves are not held to it. At the least cap a device signs every read and every second one is a release, which was not timed.

| also considered, on paper | why not |
| --- | --- |
| A newcomer gets old pages of pins as hashes only. | It could not judge a note whose receipt lies there. Servers can swell a tally at will, and so could turn "forked" into "unproven" for any new device or job. To prove a fork in one exchange, it must hold a root for each receipt that a colleague may show. |
| The tally comes in several frames. | That lifts one limit of five. Spot checks, a node that catches up and each checkpoint also carry it whole, a journal takes 4 million, and each job would fetch over 32 MB. |

**Tests.** `TestOncePinsHavePiledUpADeadDeviceLeavesFew` and `TestDevicesGoOnAtTheLeastCapOfPins` have the cap, on a node that only counts so many pins. No cluster has held that many true ones.
`TestARevokedDeviceLeavesAtMostOnePin` is expected to fail.
