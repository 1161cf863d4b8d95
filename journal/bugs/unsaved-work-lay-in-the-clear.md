# Unsaved work lay in the home in the clear

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent reading of the manual found it. A passphrase covers a home's key, journal and cache. It did not cover large drafts, deferred changes or the copies in `unsaved/`.

**Cause.** The mount wrote those itself, with no key.

**Fix.** A draft on disk is encrypted with AES-CTR, under a key that ends with the process, and with a nonce for each block. A byte that is overwritten in place keeps its key stream, so a disk that retains both versions shows their difference.
A new nonce would mean writing the whole block again, and a full disk could then damage bytes that a failed write never touched.
Each entry of the log of deferred changes is encrypted with the device's key. An earlier release's entries are still read. What is left of a damaged log can no longer be searched by hand.

**The copies in `unsaved/`** are the only ones of that work. They are encrypted, with their list and the record of who has heard, only under a passphrase: without one the key lies beside them, and people would lose `cp` for nothing.
`put` decrypts them, as the manual has people save them that way. A revoked device can save nothing, so `forkguard unsaved` prints one too. They have other names, so a script that copies `*-report` fails, and copies no ciphertext.
An age file under the passphrase itself would need no command, but a mount would have to keep the passphrase, and spend 256 MiB on each file.

**What is left.** Copies from before a passphrase was set stay in the clear. So do the paths in `holders/` and `covers`.

**Tests.** `TestADraftOnTheHomesDiskIsEncrypted`, `TestTheLogOfDeferredChangesIsEncrypted`, `TestTheRecordOfALossIsEncrypted`, and `TestACopyOfUnsavedWritesIsEncrypted`, whose home now has a passphrase.
`unsaved-copies-are-encrypted-and-can-be-had` was seen to fail without the fix.
