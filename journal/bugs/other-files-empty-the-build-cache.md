# One refused upload evicted a whole cache

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. Other files had filled a quota above it.

**Cause.** No room was taken to mean that all entries were in excess.

**Fix.** A quota that other files fill evicts nothing.

**Test.** `other-files-empty-the-build-cache`.
