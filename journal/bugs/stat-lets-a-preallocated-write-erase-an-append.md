# A preallocated write erased an append

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. One machine called `fallocate`, another appended, and the first filled its room. With a `stat` in between, that erased the append.

**Cause.** Once the size had moved onto the newer version, nothing recorded that an append lay in that room.

**Fix.** That extent is noted with the file's former ends (`noteTakenRoom`), so an older descriptor's write there fails with `ESTALE`.

**Test.** The scenario `stat-lets-a-preallocated-write-erase-an-append`.
