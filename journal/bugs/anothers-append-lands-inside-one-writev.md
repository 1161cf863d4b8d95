# Another machine's append landed inside one writev

Date: 2027-01-09. Status: fixed, but for `RWF_APPEND`, where an attempt was undone.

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

**The attempt for `RWF_APPEND`** is in 8c57bfb7. A request does not show that flag, so any write at the end that might be a part took the same lock when a save followed it.
The lock alone is not enough. The kernel gives the next part the offset at which it believes the last one to end, and a save may have moved that behind another machine's append. So the next write of the same thread and descriptor followed it there.

The scenario passed. But such a part looks like a second `pwrite`, and an independent test found [one put at the wrong offset in silence](synced-write-under-a-range-lock-lands-at-the-files-end.md). e7127a11 mends that case.
It still moves a `pwrite` that now gets `ESTALE`, and had no independent test, so all of it was undone.

It slowed a program that opens a file which is not empty with `O_WRONLY` and `O_SYNC`, and writes 256 bytes or more at its end. One run on loopback, at a load average of 160 on 32 cores:

| writes of 1,000 bytes, median ms | 939509c | with the lock |
| --- | ---: | ---: |
| each of 100 in a row | 8.2 | 11.0 |
| one in 0.1 s | 14 | 22 |

**Tests.** The scenarios `anothers-append-lands-inside-one-writev` and `anothers-append-lands-inside-a-synchronous-writev`. `anothers-append-lands-inside-a-writev-by-flag` is expected to fail.
