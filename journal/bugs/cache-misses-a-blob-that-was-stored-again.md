# The cache missed a blob that it had just stored

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. After a promised version had been freed, GET gave 404 although PUT had just given 200.

**Cause.** A promise stood before the live entry, even once its blocks were gone.

**Fix.** A promise that proves to be freed is forgotten, and the entry is looked up, whoever stored it. Storing a promised blob renews its promise. An eviction now also names the version that it has listed, so it spares an entry that was stored again meanwhile.

**Test.** `cache-misses-a-blob-that-was-stored-again`.
