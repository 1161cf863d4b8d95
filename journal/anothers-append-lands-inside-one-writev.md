# Another machine's append landed inside one writev

Date: 2027-01-09. Status: fixed, but for the case at the end of the fix.

**How it showed.** An independent test of the mount found it. A `writev` of 300 buffers was torn by another machine's append while the file had a reader.

**Cause.** The kernel cuts the call after 256 buffers, and the mount saved each part at once.

**Fix.** The kernel holds the inode's lock for the whole call. So where a request may be a part, the timer first takes that lock, by the `chown` that already tells the kernel of sizes, and the next append waits for the save (parts.go). With a reader, an append of 256 bytes or more is now saved just after its `write` returns, and not before.

A save that a request waits for cannot do that. With `O_SYNC` the request is the part itself, and the next comes only after its answer. A read holds pages that the writer may need. So those, a lookup and another descriptor's `close` can still fall between two parts: `anothers-append-lands-inside-a-synchronous-writev` is expected to fail.

**Test.** The scenario `anothers-append-lands-inside-one-writev`.
