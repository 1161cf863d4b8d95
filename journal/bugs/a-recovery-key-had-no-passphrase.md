# A recovery key had no passphrase

Date: 2027-01-09. Status: fixed.

**Found by** a review of the documents. In a script, set-up put the root key under its passphrase, and the recovery key beside it in the clear.

**Cause.** The recovery key was meant to be moved at once.

**Fix.** In its default place it has the same passphrase.

**Test.** The test of `found` in `cmd/forkguard/root_test.go`.
