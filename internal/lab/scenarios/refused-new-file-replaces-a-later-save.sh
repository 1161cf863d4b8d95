#!/bin/bash
# A quota refuses a job's half-written new file, unknown to it. A second job saves the file whole. When the first is killed, the whole file must stay.
# CONTROL=1: no quota.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice; Q=$T/alice/q; mkdir $Q || exit 2
[ "$CONTROL" = 1 ] || as alice quota set --bytes 100000 /q >/dev/null || exit 2
head -c 90000 /dev/zero >$Q/junk || exit 2
python3 - $Q/out $T/half <<'PY' & JOB=$!; PIDS="$PIDS $JOB"
import subprocess, sys, time
out = open(sys.argv[1], "wb", 0); out.write(b"1" * 20000)
subprocess.run(["touch", sys.argv[2]]); time.sleep(100)
PY
for _ in $(seq 100); do [ -e $T/half ] && break; sleep .1; done; [ -e $T/half ] || exit 2
rm $Q/junk || exit 2
head -c 40000 /dev/zero | tr '\0' 2 >$T/whole; dd if=$T/whole of=$T/alice/q/out.tmp conv=fsync status=none && mv $Q/out.tmp $Q/out || exit 2
as bob cat /q/out | cmp -s - $T/whole || exit 2
kill $JOB; wait $JOB 2>/dev/null; sleep 1
as bob cat /q/out >$T/got; cmp -s $T/got $T/whole && exit 0
echo "a confirmed file of 40000 bytes was replaced by $(wc -c <$T/got) bytes that were written before it, to the file that it had replaced"; exit 1
