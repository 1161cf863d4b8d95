# Programs outside the mount's PID namespace only read

Date: 2027-01-10. Status: in use.

**Problem.** A request from outside the mount's PID namespace names no thread. Three wrong outcomes followed, and each earlier patch had only narrowed one:

- A write reached a shared file that its program had covered with a private one, since the mount could not see that cover.
- A harmless signal ended a long wait, and the change was saved all the same. Never giving up would make such calls immune to SIGKILL.
- Two machines both won one rename, within 104 rounds in 3 runs of 3.

| option | result |
| --- | --- |
| Refuse their lookups | Three lines, but it ends reading too, and misses inherited descriptors |
| Refuse only renames | Any write may be meant for a cover, and any change may meet a signal |
| Refuse every change, and serve reads and locks | Chosen |

Locks stay because a database's reader needs them, and an interrupted one is given back.

**Refusing a rename is not enough.** If both names give one inode, the kernel reports success and sends no request. The mount guarded against that by failing the second lookup once,
but any other outsider's lookup used that failure up. Now outsiders never get an inode under a second name within 5 s of the first. They get a new one, so the kernel has to ask.
Where a new inode would lack unsaved writes or covers, the lookup fails for those 5 s.

**What is left.** An outsider's store through a mapping of an inherited descriptor is saved: the kernel names no thread for any mapping's pages, and tells no file system of `mmap`.
Refusing it would mean refusing every mapping. None of the three outcomes can follow: a program inside has chosen the file, and a page that is saved twice is the same (`outsiders-store-through-a-passed-mapping`).

**Tests.** `outsiders-read-and-change-nothing`, `hidden-thread-and-another-machine-both-win-one-rename`, and the hidden cases of `TestTheSecondLookupOfARenameThatHasLostStartsItAgain`.
