# Dead devices' pins pile up

Date: 2027-01-09. Status: open.

**Found by** a review of the documents. By arithmetic, newcomers get no answer from about a million pins on.

**Cause.** Only a device's own signature ends its pins, and one that is revoked or lost never signs again.

**State.** No fix was built. Letting pins expire, or ending them at a revocation, [hides a fork](pins.md#simpler-designs-that-fail). Moving old pins behind a hash might work, but changes headers, notes and the model.

**Test.** `TestARevokedDeviceLeavesAtMostOnePin` is expected to fail.
