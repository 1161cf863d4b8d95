# Unsaved work lay in the home in the clear

Date: 2027-01-09. Status: open for `unsaved/`.

**How it showed.** An independent reading of the manual found it. A passphrase covers a home's key, journal and cache. It did not cover large drafts, deferred changes or the copies in `unsaved/`.

**Cause.** The mount wrote those itself, with no key.

**Fix.** A draft on disk is encrypted with AES-CTR, under a key that ends with the process, and with a nonce for each block. A byte that is overwritten in place keeps its key stream, so a disk that retains both versions shows their difference.
A new nonce would mean writing the whole block again, and a full disk could then damage bytes that a failed write never touched.
Each entry of the log of deferred changes is encrypted with the device's key. An earlier release's entries are still read. What is left of a damaged log can no longer be searched by hand.

**What is left.** The copies in `unsaved/` are the only ones of that work, and people restore them with `cp`. Encrypting them needs a new command that reads them, and breaks that use. It was not tried.

**Tests.** `TestADraftOnTheHomesDiskIsEncrypted` and `TestTheLogOfDeferredChangesIsEncrypted`. `TestACopyOfUnsavedWritesIsEncrypted` is expected to fail.
