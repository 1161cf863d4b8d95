# A home of 0cdb90b was called damaged

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. It was reproduced with a home that 0cdb90b made. Its owner might have deleted the only key to the old history.

**Cause.** That program's journal has version 1 too, with another layout, and any record that did not decode counted as damage.

**Fix.** A first record of version 1 whose checksum holds, and which does not decode, is named as that program's. The journal is left as it is.

**Test.** `TestAnEarlyHomeIsNotCalledDamaged`, on a journal that 0cdb90b wrote.
