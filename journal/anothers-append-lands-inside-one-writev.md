# Another machine's append landed inside one writev

Date: 2027-01-09. Status: fixed, but for `RWF_APPEND`.

**How it showed.** An independent test of the mount found it. A `writev` of 300 buffers was torn by another machine's append while the file had a reader.

**Cause.** The kernel cuts the call after 256 buffers, and the mount saved each part at once.

**Fix.** The kernel holds the inode's lock for the whole call. So where a request may be a part, the timer first takes that lock, by the `chown` that already tells the kernel of sizes, and the next append waits for the save (parts.go). With a reader, an append of 256 bytes or more is now saved just after its `write` returns, and not before.

A save that a request waits for cannot do that. With `O_SYNC` the request is the part itself, and the next comes only after its answer. A read holds pages that the writer may need. So those, a lookup and another descriptor's `close` fall between two parts.

That was taken to have no fix. A review saw that other machines can wait where the save cannot. Such a save now locks a byte that stands for the file's end, and marks its version in `forkguard.saves`.
Whoever appends to a marked version first sees that lock free. Its own save is conditional on that version, so no part can come in between. The lock goes once the call has ended and its rest is saved.

| rejected | why |
| --- | --- |
| Use the file's turn as that lock | Others look at it only now and then. And a waiter needs the turn to stop a holder that locks again at once. |
| Ask about the lock before every append, with no mark | A round trip for all, where few calls are split. |

**Cost.** No request says how many buffers it had, so each `O_SYNC` append of 256 bytes or more counts as a part. It waits for one more update, and causes two, unless it follows another within 2 ms: those share a lock for 0.1 s.
A holder that is paused or cut off for two seconds loses that lock like any other, and its call can then be torn, as a kill would cut it. A file that is not saved yet has no lock, so `O_SYNC` first saves it empty.

**What is left.** A request does not show `RWF_APPEND`, so covering it would cost every program that writes a file in order with `O_SYNC` the same. That was not built. `anothers-append-lands-inside-a-writev-by-flag` is expected to fail.

**Tests.** The scenarios `anothers-append-lands-inside-one-writev` and `anothers-append-lands-inside-a-synchronous-writev`.
