# Under `--stale`, opening a hard-linked file can fail

Status: open.

**How it shows.** The mounts' recorder saw one `open` for writing fail with `ESTALE`, while two other machines were saving the file. Nothing was lost.
With a second program that reads the file by both names, about one open in ten fails. None does without the second name, or without `--stale`.

**The likely cause**, from reading the code. `confirmNewest` answers `ESTALE` if the file has a newer version, and the kernel then tries once more.
The mount knows that second try by the thread and the node's path. A node with several names can have another path each time, so the second try is refused too.

**What was tried.** Nothing yet.

**The test.** The scenario `stale-open-of-a-linked-file-fails`, which is expected to fail.
