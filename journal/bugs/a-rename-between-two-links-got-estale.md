# A rename between two links of one file got ESTALE

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. It must succeed and do nothing. It failed while descriptors from before and after another machine's edit were open, and a lock had brought both to one version.

**Cause.** The two names had two nodes. The mount has the kernel look again, but each name's own node won the tie.

**Fix.** Both names forget their nodes first, so both lookups choose the same.

**Test.** `rename-between-two-links-of-a-locked-file-fails-with-estale`, which was seen to fail without the fix.
