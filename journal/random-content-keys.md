# Random content keys

2027-01-05

## The problem

A block's key was an HMAC of its plaintext under the zone's secret. A device that had last run before a directory became private
encrypted with the secret of the directory above. Its update was made again under the right keys, but the block stayed, so any user could
encrypt guesses and compare hashes. An exploit found a four-digit PIN that way. Also, keys and names were encrypted with our own
CTR code and a hash as the nonce, which had already gone wrong once, for copies. This replaces those parts of [names-and-keys](names-and-keys.md).
[The same review](outdated-keys.md) that found updates under outdated keys found this bug.

## The wrap

Each block now has a random key. The root's key and the name are encrypted with AES-SIV from Tink, under keys that are derived for one file
system, zone, key number and purpose. The root's hash, the size and the height are the associated data of one, and the tag that of the other.

AES-GCM with random nonces was weighed on paper. It is faster, but adds 28 bytes where SIV adds 16, and allows 2^32
messages for each key: at the peak, a busy zone gets there in one to three weeks.

| on a busy machine, in turn | before | after |
| --- | --- | --- |
| an entry with a name of 14 bytes | 125 bytes | 157 bytes |
| opening a name | 316 ns | 984 ns |
| listing 100,000 entries, three runs | 172 to 188 ms | 236 to 281 ms |
| encrypting 256 MB, two runs | 923 and 1,177 MB/s | 1,004 and 1,219 MB/s |
| a tenth of the peak, CPU for each operation, clients | 235, 252, 266 µs | 236, 239, 246 µs |
| the same, three nodes | 370, 397, 433 µs | 367, 392, 392 µs |

The last two rows are of `dev load --generate peak --scale 0.1 --files 30000 --users 100 --nodes 3 --duration 15s`, and include
[redaction](outdated-keys.md). The difference is within the noise. Listings are what got slower: Tink expands its AES key anew in each
call, with 1.1 KB of garbage. So a file's key is now unwrapped only when the file is opened, which had gained nothing when we tried it before.

## Not sending a block twice

Convergent keys gave that for free. The options, of which only the last was built:

- **Keys derived from a secret of the device.** Interrupted uploads go on, but a colleague's edit sends everything, and it is still convergent.
- **Match old leaves by their size alone.** It needs no new field, but runs of leaves at the least or greatest size would all be candidates.
- **A digest of each leaf in the encrypted index**, and a record in the home of what the device has lately uploaded.

The obvious plan trusts the digest. Then whoever wrote the old version could put the digest of the *next* release on a leaf of his own,
and an honest writer would sign it. So the digest only finds a candidate: the writer encrypts its own bytes under that key, and compares the hash.
That is the same work as before. It also lets `put -r` recognise an unchanged file under any keys, which it could not do after a copy or an edit in a mount.

The digest is keyed by the zone's newest secret. With a plain hash, a reader who is about to be revoked could store guesses, and see from the
hashes, which are in the clear, which of them the next version keeps.

We wanted a random rule for cutting each file, too. The chunker keeps a table for each polynomial for ever, and an interrupted upload would be cut
differently the second time. So the rule is still the zone's, and a large upload first reads the version that it replaces, which confirms the keys.

## What was lost

Equal files in different directories, or from different devices under different names, are now stored and sent twice. A file that is
written under a temporary name and renamed over a large one sends all of its blocks, unless this device uploaded the old one lately.
An upload of 256 KiB or more takes one more read.
