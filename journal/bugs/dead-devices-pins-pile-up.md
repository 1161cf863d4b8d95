# Dead devices' pins pile up

Date: 2027-01-09. Status: open.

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

**Test.** `TestARevokedDeviceLeavesAtMostOnePin` is expected to fail.
