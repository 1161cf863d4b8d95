# Stat hid the special bits

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `stat` showed 4755 as 0755.

**Cause.** It printed only the permissions, in four digits.

**Fix.** It prints all four.

**Test.** `stat-hides-the-set-id-and-sticky-bits`.
