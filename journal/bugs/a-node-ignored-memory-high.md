# A node ignored `MemoryHigh=`

Date: 2027-01-09. Status: fixed.

**Found by** a comparison of the code with outside documents. It was not seen on a real control group.

**Cause.** Only `memory.max` was read, but the kernel throttles a group above `memory.high`.

**Fix.** The budget is the lowest of both.

**Test.** `TestTheLimitOfEveryKindOfControlGroupIsFound`.
