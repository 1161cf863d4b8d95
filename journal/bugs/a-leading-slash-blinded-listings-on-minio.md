# A prefix with a leading slash blinded listings on MinIO

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [a fix that was undone](a-repeated-delete-removes-a-live-block.md). With `prefix = "/team"` on MinIO, sweeps freed nothing and said nothing. The records of the bucket's owners were not seen either.

**Cause.** MinIO drops that slash from an object's key, but not from the prefix of a listing. Ceph keeps it in both, so trimming the prefix would have hidden the data there.

**Fix** (`bucket/slash.go`). Objects keep their keys. If nothing is listed under the prefix, a node lists it without the slash, and asks for the first object with the slash.
If that is found, and is still not listed, the store drops slashes, and all listings go without. Nothing is written, so it works in a full bucket.

**Cost.** With such a prefix, up to four requests after a start, and before each listing while the prefix is empty. Keys that may list only `/team` get an error from a listing until it has an object.

**Tests.** `TestAnS3PrefixMayStartWithASlash` fails without the fix, on MinIO and on a model of it. `TestAPrefixWithASlashListsNothingOfTheOneWithout` guards the other kind of store.
