# A close waited for as long as the home was full

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. 

**Cause.** Each update reserves room in the journal for its outcome. When a later one found none, it marked the whole journal as failed. The earlier ones could then not use their room,
and waited for a new journal that did not fit.

**Fix.** A lack of room refuses only that update, unless the file has been replaced meanwhile. A read that would use up the reserve fails with `ENOSPC` while updates are under way.

**Tests.** `close-hangs-on-a-full-home`. `writeback-drops-files-on-full-home` again waits for every `close` before it frees the disk.
