#!/usr/bin/env bash
# With --writeback, a quota refuses a deferred save, and fsync reports that. If a second fsync succeeds,
# the descriptor must show what the file holds. CONTROL=1: the write fits the quota.
. "$(dirname "$0")/two.bash"
as alice mkdir /q && as alice quota set --bytes 100KB /q || exit 2
mount_as alice --writeback
py <<'PY'
f = A + "/q/f"; save(f, b"good")
for _ in range(90): save(A + "/q/warm", b"x"); time.sleep(.04)  # so that it has a lease
fd = os.open(f, os.O_RDWR | os.O_TRUNC); os.write(fd, b"x" * (2000 if CONTROL else 200000)); os.close(os.dup(fd))
try: os.fsync(fd)
except OSError: pass
try: os.fsync(fd); shown = os.pread(fd, 1 << 20, 0)
except OSError: sys.exit(0)
if shown != read(f): bug(f"after an fsync that succeeded the descriptor shows {len(shown)} bytes, but the file holds", read(f))
PY
