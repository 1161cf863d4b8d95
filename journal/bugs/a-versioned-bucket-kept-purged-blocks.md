# A versioned bucket kept purged blocks

Date: 2027-01-09. Status: fixed.

Found by a review of the code against the systems that it uses. A purge left the ciphertext as a noncurrent version.

**Cause.** It used a plain delete.

**Fix.** If the bucket has or had versioning, every version of the block and of its copies in the trash is deleted, and a refusal is an error. Keys that may not read that setting still get a plain delete. This was tried only against a stand-in for the store.

**Tests.** `TestErasingLeavesNoOldVersion`.
