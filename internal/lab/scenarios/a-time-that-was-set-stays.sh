#!/usr/bin/env bash
# An mtime that is set after writing must stay, however the bytes were written. A later write through mmap moves it.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; mount_as carol --stale 10s --writeback
mkdir $T/alice/one $T/carol/two || exit 2
python3 - $T/alice/one $T/carol/two <<'PY' || exit 2
import mmap, os, sys, time
def set_time(f): os.utime(f, (1e9, 1e9))
for folder in sys.argv[1:]:
    def new(name, flags=0): return os.open(f"{folder}/{name}", os.O_RDWR | os.O_CREAT | flags)
    for name, size, flags in ("small", 10, 0), ("large", 10 << 20, 0), ("append", 10, os.O_APPEND):
        fd = new(name, flags); os.write(fd, b"x" * size); set_time(fd); time.sleep(0.4); os.close(fd)
    fd = new("closed"); os.write(fd, b"x"); os.close(fd); set_time(f"{folder}/closed")
    def mapped(name):
        fd = new(name); os.ftruncate(fd, 1 << 20); return fd, mmap.mmap(fd, 1 << 20)
    fd, m = mapped("unmapped-then-set"); m[:4] = b"data"; m.close(); set_time(fd); os.close(fd)
    fd, m = mapped("set-then-unmapped"); m[:4] = b"data"; set_time(fd); m.close(); os.close(fd)
    fd, m = mapped("set-then-stored"); os.fsync(fd); set_time(fd); m[:4] = b"data"; m.close(); os.close(fd)
PY
sync $T/carol/two || exit 2
sleep 1.5 # for any save that follows a release
for d in alice/one bob/one carol/two bob/two; do
  kept=$(cd $T/$d && stat -c '%n %Y' * | awk '$2 == 1000000000 { print $1 }' | LC_ALL=C sort | xargs)
  echo "$d: $kept"
  [ "$kept" = "append closed large set-then-unmapped small unmapped-then-set" ] || exit 1
done
