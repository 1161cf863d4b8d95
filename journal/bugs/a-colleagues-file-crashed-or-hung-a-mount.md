# A colleague's file could crash a mount, or hang it

| how it showed | cause | fix |
| --- | --- | --- |
| A colleague replaced a log with a file that claimed 2^63 bytes. The next append through an open descriptor ended the mount with a panic. | The append was moved to that offset, and its end overflowed. | A draft refuses any write or save beyond 16 TiB, with `EFBIG`. |
| A save of such a colleague's file never ended. | A few indexes that repeat one child make a trillion leaves of one byte, and an edit goes through each. | An edit fails once its leaves average under 16 KiB, beyond the first 16,384, or number 2^25. It remembers each distinct block once. |
| `fstat` of an open file that had grown in that shape could not end either. This one was found by reading. | Comparing the two versions never looked at its deadline. | It does, at each leaf. |

A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found these bugs.

**Tests.** `FuzzAMountWithHostileEntries` in `client` forges names, modes, owners, times, links, sizes, indexes, targets and the attributes that mounts read, and makes the usual calls on them through a real mount.
Two of its seeds show the first two rows. `shared_test.go` in `internal/device/content` has the last two. The fuzzer makes only a few inputs a second, and about 1,500 in six minutes have found nothing else.

**Cost.** The worst file that is still accepted has eight times as many leaves as the largest sparse one, so its save can take minutes. A signal ends the caller's wait.
