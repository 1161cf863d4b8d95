#!/usr/bin/env bash
# Appends that the kernel splits stay together, and a mount can hold 256 locks. The lock on a file's end, which keeps the
# parts together, is one of the device's 256. When programs hold them all, it is refused, and the save goes on without it in silence
# (internal/access/vfs/parts.go:157). Another machine's appends then land inside one write.
# CONTROL=1 holds 250 locks.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
mount_as alice; mount_as bob
locks=256; [ -z "$CONTROL" ] || locks=250
echo first >$T/alice/log || broken "no file"
timeout -s KILL 200 bash -c 'until [ -e $0/stop ]; do echo bob >>$0/bob/log; sleep .005; done' $T & other=$!; PIDS="$PIDS $!"
timeout -s KILL 200 python3 - $T/alice $locks <<'P' || broken "alice cannot append"
import fcntl, os, sys
for i in range(int(sys.argv[2])):
    fcntl.flock(os.open(f"{sys.argv[1]}/lock-{i}", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
record = b"<" + b"a" * 3_000_000 + b">\n"
fd = os.open(sys.argv[1] + "/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
for _ in range(20):
    assert os.write(fd, record) == len(record)
os.close(fd)
P
touch $T/stop; wait $other
as carol cat /log >$T/log || broken "no read"
! grep -q "was lost\|held up" $T/alice.log $T/bob.log || broken "a lock was lost: $(cat $T/*.log)"
whole=$(grep -c '^<a*>$' $T/log)
[ $whole = 20 ] || shows "only $whole of 20 writes are in one piece; the others have bob's lines inside"
fine "all 20 writes are whole"
