# An open took itself for a reader

**Problem.** On a busy machine, `TestAWriteThatMayBeAnAppendFailsRatherThanReplaceAnothersBytes` once got `ESTALE` from a write with `RWF_APPEND`.

**Wrong guesses.** The new leases; a late `RELEASE`; a `GETATTR` ahead of the write. A trace showed no such request, and a sweep of delays showed that the outcome changed about 250 ms after the open.

**Cause.** A file with a reader is looked at in the background, since `sendfile` asks for no size. A reader was inferred from more opens than writers, but an open that is under way counts
among the opens. So each open for writing started one look. That moved the file to the other machine's version, and a write that the kernel had placed by the old size was refused.

**Choice.** A node counts its readers. With none, no look is planned, and one that was planned moves nothing.

One run each of 300 writes, aimed at 249 to 253.5 ms after the open of an empty file that another machine then filled, at a load of about 55:

| | `close` fails with `EIO`, as documented | the write fails with `ESTALE` | the bytes follow the other machine's |
| --- | --- | --- | --- |
| before | 263 | 29 | 8 |
| after | 300 | 0 | 0 |

A file that does have a reader still grows, so there such a write can get `ESTALE`, as docs/mount.md says.
