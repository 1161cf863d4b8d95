# A holder's second descriptor lost its write to the first

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. Under a lock, a write at the former end failed with `EIO`.

**Cause.** The bytes that the first descriptor had saved there counted as another machine's.

**Fix.** A node remembers what its siblings have written under a lock.

**Test.** The scenario `holders-second-descriptor-loses-its-write-to-the-first`.

**Cost.** None.
