# Deleting from S3 by version

**The problem.** An object is named by its block's hash, so a name is used again. A delete that the store carried out late, or that a gateway repeated, could so remove a block that had been saved since.
[Tombstones](bugs/a-repeated-delete-removes-a-live-block.md) covered a day, and nothing in a bucket that was too full for an empty object. They cost a `HEAD` for each put and claim, and a write and a delete for each freed block.

**The decision.** A sweep needs versioning, and each of its deletes names a version that it listed before it made its copy in the trash. What is put or restored later has another ID. Reads and puts are plain requests, with no listing.
Marks and the trash stay, since a claim writes no version of the block. But any node may now empty any trash, by restoring it first: that also ended [the trash that nobody emptied](bugs/a-former-sweepers-trash-is-never-emptied.md).

| not taken | why |
| --- | --- |
| a claim copies the block onto itself, with no marks or trash | Every save asks for all of its blocks, so each would rewrite its whole file. |
| a delete marker as the trash | It is made by a plain delete, which can be repeated over a later put. |
| a new name for every object | Tried earlier: each read then needs a listing, and small reads on Ceph fell to a third or less. |
| refuse to start without versioning | The manual had advised leaving it off. Such a cluster serves, frees nothing, and says so. |
| go by the bucket's setting | Keys may not be allowed to read it. A node writes an empty object and looks at its ID, and reads the setting only if the bucket is full. |
| refuse a purge without versioning | Nobody stores a purged block again, so a late delete of it harms nothing. |

**The null version.** An object from before versioning has the ID `null`, and can be deleted by no other. While versioning is on, no new object gets that ID, so the delete is as safe as any.
If versioning is suspended, a sweep stops, and one that is under way keeps its trash. What remains is a delete of such an old object that is repeated after somebody has suspended versioning and the block has been saved again.

**Wrong guesses.**

- That deleting a version twice is harmless on every store. On MinIO (2025-01-20), with versioning on, a delete of a *marker* whose ID is `null` removes nothing. It makes that marker the newest version, and so hides a live block.
  Ceph 16 removes it. A test found this by counting what was left. Such markers come only from plain deletes under suspended versioning, and sweeps now leave them.
- That versions which pile up can wait for a sweep. After a restore each owner uploads each block, and a bucket of 9 MB held 20.6 MB on MinIO.
  Having each put delete the version that it had seen first cost a `HEAD` for every put, and still left 11.4 MB on Ceph, as the owners upload at once. Now only those uploads list the key afterwards, and keep the newest.
- That only blocks matter. Each node records its head every ten seconds, even with `retention forever`, when nothing sweeps. It now looks before it writes, and removes records by version.

**Tests.** Those in `bucket/repeated_delete_test.go` record each delete at a gateway and send it again, byte for byte, in memory and on Ceph and MinIO. With the version left out of the request, five of them lose the block.
A small block now costs the store two `HEAD`s, where it cost three.
