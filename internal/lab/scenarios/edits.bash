# scribble FILE COPY makes the same small writes in both, each synced, and leaves a hole at the end.
scribble() {
  python3 - "$@" <<'PY'
import os, random, sys
files = [os.open(name, os.O_RDWR) for name in sys.argv[1:]]
size = os.fstat(files[1]).st_size
for offset in [random.randrange(size) for _ in range(20)] + [size + (5 << 20)]:
    data = os.urandom(random.choice([1, 4096, 50000]))
    for fd in files:
        os.pwrite(fd, data, offset)
        os.fsync(fd)
PY
}
