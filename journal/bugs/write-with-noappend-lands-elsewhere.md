# A write with RWF_NOAPPEND landed elsewhere

Date: 2027-01-09. Status: fixed, but for the case at the end of the fix.

**How it showed.** An independent test of the mount found it. A write with `RWF_NOAPPEND` inside another machine's append succeeded, and went to the end.

**Cause.** Every offset between the least and the greatest size that the kernel might have was taken for an append's.

**Fix.** The mount lists up to 64 such sizes, and a write between them fails with `ESTALE`. It is not made in place, since a size missing from the list would then let an append overwrite another's.
At a size that the kernel may really have, [the request is an append's, byte for byte](a-write-with-noappend-is-appended.md), and failing it would fail every append that follows another machine's. `write-with-noappend-at-a-former-end-lands-elsewhere` is expected to fail.

**Test.** The scenario `write-with-noappend-lands-elsewhere`.
