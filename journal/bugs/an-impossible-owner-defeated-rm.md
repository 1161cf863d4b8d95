# An entry with an impossible owner could not be removed through a mount

Date: 2027-01-05. Status: current.

**How it showed.** `rm` failed with EOVERFLOW for an entry whose user or group a colleague had set to 4294967295.
A reviewer of the defences against hostile users found this bug.

**The cause.** The kernel changes nothing whose owner is that number, which stands for no owner.

**The fix.** The mount shows it as 65534, nobody.

**The test.** `TestAnEntryWithAnImpossibleOwnerCanBeRemoved`.

**The cost.** None.
