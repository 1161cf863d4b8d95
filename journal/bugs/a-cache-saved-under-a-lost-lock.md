# A cache saved under a lost lock

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `cache serve` on a mount's home saved while `put` was refused.

**Cause.** Guests that stay were not put behind the mount's queue and locks.

**Fix.** They are, as all other commands.

**Test.** `cache-saves-under-a-lost-lock`.
