# Encrypting names and contents in few bytes

An entry is paid for on every read, in every witness, and in each node's memory 12 million times.
A read must also stay one round trip, however deep its path. The formats are in docs/keys.md.
How names and blocks are encrypted has [changed since](random-content-keys.md).

**A tag does not depend on its directory.** Keying each name by its parent's id would hide that two
directories both hold a `Makefile`, but a path could then be resolved only one level per round trip,
or from a cache that can be stale. Keying by the whole path would make renaming a directory rewrite
all below it. We took the leak, and say so in the threat model.

**Tags come from a zone's first secret.** Otherwise each revocation would move every entry of the
zone. The price is that a revoked device with the servers' help can test guesses of new names. That has [since been narrowed](hiding-new-names.md).

**Names use SIV, with the tag as the synthetic IV.** AES-GCM with a random nonce adds 28 bytes to
each name, and a listing would still have to recompute the tag, or one writer could show a name that
leads to another entry. Since that HMAC is paid anyway, it serves as nonce and authenticator, and a
name costs one byte plus padding.

**Each block has its own key.** Encrypting blocks straight under the zone's key would take 33 bytes
out of each entry. But a file uploaded just before a revocation and saved just after would then be
readable with the revoked key, or would have to be uploaded again. With a key per block, only the
33 bytes are encrypted anew, and a copy into another zone uploads nothing.

**No cache of tags.** We expected to need one. `go test ./internal/device/secret -bench .` gives 207 ns and
no allocation for a tag, with the HMAC's state reused, so a path of seven names costs 1.5 µs beside
about 20 µs for signing the read. Opening a name in a listing takes 700 ns.

**A listing decrypts every file's key, used or not.** Putting that off until a file is opened cut the
allocations of `go test ./client -bench List100k` from 507 to 433 MB, but no gain in time showed
above the noise (443 and 462 ms before, 498 ms after, on a busy machine), so the simpler code stayed.
An entry with a name of 14 bytes takes 125 bytes in all.
