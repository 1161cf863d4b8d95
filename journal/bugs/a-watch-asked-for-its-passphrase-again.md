# A `watch` that had given way to a mount asked for its passphrase again

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of that hand-over.

**Cause.** It opens the home anew after the unmount.

**Fix.** A command remembers what was typed.

**Test.** `a-watch-that-gave-way-stops-to-ask-for-the-passphrase`.
