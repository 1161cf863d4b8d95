# An emptied object counted as whole

Date: 2027-01-09. Status: fixed.

Found by an independent test of the object store. The count of blocks took an object of no bytes for a copy.

**Cause.** Only its name was looked at.

**Fix.** No block is empty, so such an object counts as missing, and an upload replaces it. Other damage still shows only to a read, as by `check`.

**Tests.** `TestAnEmptiedObjectIsNoBlock`.
