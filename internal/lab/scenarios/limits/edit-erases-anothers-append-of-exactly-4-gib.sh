#!/usr/bin/env bash
# An edit in place is laid over another machine's append. If that machine has appended exactly 4 GiB, or a multiple,
# as `dd bs=1M count=4096 >>image` does, the edit's close succeeds and erases all of it. A file's appended bytes are counted in 32 bits
# (internal/access/vfs/meta/xattr.go:50). The guard there covers one save of 4 GiB, but appends are saved four times a second, and their sum
# wraps round to the old count. So the newer version passes for one that may be replaced (internal/access/vfs/merge.go:46).
# CONTROL=1 appends 1 MiB less.
# Runs only by name: it writes over 4 GiB.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
mount_as alice; mount_as bob
mib=4096; [ -z "$CONTROL" ] || mib=4095
head -c 1M /dev/urandom >$T/alice/image || broken "no file"
head -c 1M /dev/urandom >$T/tail
mkfifo $T/go
timeout -s KILL 320 python3 - $T/alice/image $T/go <<'P' >$T/outcome & editor=$!; PIDS="$PIDS $!"
import os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
os.pwrite(fd, b"header", 0)
print("alice has written", flush=True)
open(sys.argv[2]).read()
try:
    os.close(fd)
    print("alice's close succeeded")
except OSError as e:
    print("alice's close failed:", e)
P
within 30 grep -q written $T/outcome || broken "no edit"
append() { timeout -s KILL 280 dd of=$T/bob/image bs=1M oflag=append conv=notrunc,fsync status=none "$@" || broken "no append"; }
append if=/dev/zero count=$((mib - 1))
append if=$T/tail
size() { as carol stat /image | awk '$1 == "size:" { print $2 }'; }
saved=$(size); [ "$saved" = $(((mib + 1) << 20)) ] || broken "the appends were not saved: $saved"
echo >$T/go; wait $editor; cat $T/outcome
as carol cat --offset $((mib << 20)) /image | cmp -s - $T/tail || shows "bob's saved appends are gone: the file had $saved bytes, and now has $(size)"
fine "the file has bob's appends"
