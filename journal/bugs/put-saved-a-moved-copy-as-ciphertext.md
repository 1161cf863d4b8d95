# put saved a moved copy as ciphertext

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for `unsaved/`](unsaved-work-lay-in-the-clear.md). A folder of encrypted copies was moved out of the home. `put` then saved one's ciphertext over the shared file, and exited with 0.

**Cause.** A copy was known by its place as well as its first line. So was one on standard input, which has no place.

**Fix.** The line alone counts, for all that `put` uploads.

**Cost.** `put` refuses another device's copy, wherever it is.

**Test.** `unsaved-copies-are-encrypted-and-can-be-had` has both cases now, and was seen to fail without the fix.
