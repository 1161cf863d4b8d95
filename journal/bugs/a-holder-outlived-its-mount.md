# A lock's holder outlived its mount

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. A job under `flock` went on after its mount was restarted, and erased the next holder's work.

**Cause.** Fences lived only in the mount's memory.

**Fix.** Each lock has a file in `holders/` in the home before it is granted. Later mounts and commands take it as lost while `/proc` shows a descriptor of that file on the dead mount.
Remembering the locking process is not enough: in `exec 9>lock; flock 9` it ends at once. The kernel reuses a device number, so a file system that answers is another one.

**What failed.** Counting every descriptor let an idle pager stop all saves (`idle-reader-of-a-locked-file-blocks-the-next-mount`). One now counts only if it has the locking
descriptor's access, and its process opened that or is young enough to have inherited it. `/proc` tells no more, so a younger bystander can still count. `status` names it.

**Cost.** One small file is written and removed, unsynced, for each lock. Each `open` reads the clock.

**A holder outside the mount's PID namespace** cannot be found. Its lock counts for as long as `ustat` finds the dead file system, which a working directory keeps too.
Where that call is missing or forbidden, as on arm64, it counts until the machine restarts or a person removes its file.

**Tests.** `holder-writes-on-after-its-mount-restarts`, `holder-is-fenced-until-it-closes-after-its-mount-ends`, `hidden-holder-writes-on-after-its-mount-restarts`.

`status` could name a child of the holder whose number sorted first, which once failed `holder-is-fenced-until-it-closes-after-its-mount-ends`. The process that opened the file is now tried first.
