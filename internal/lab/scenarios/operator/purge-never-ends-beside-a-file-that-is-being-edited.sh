#!/usr/bin/env bash
# `purge --yes --keep-present` of a large file that a program keeps editing in place, as SQLite does, never
# returns. It says nothing, heeds no --timeout, and uploads the file's edited blocks again and again, as garbage on every node.
# It never comes to the check of the nodes' sweeps.
# CONTROL=1 stops the program before the purge.
. "$(dirname "$0")/lib.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
enrol bob; mount_as bob
head -c 40M /dev/urandom >$T/bob/db || exit 2
python3 - $T/bob/db $T/stop <<'PY' & writer=$!; PIDS="$PIDS $!"
import os, random, sys, time
fd = os.open(sys.argv[1], os.O_RDWR)
while not os.path.exists(sys.argv[2]):
    os.pwrite(fd, os.urandom(4096), random.randrange(10240) * 4096)
    os.fsync(fd)
    time.sleep(.02)
PY
sleep 5
[ -z "$CONTROL" ] || { touch $T/stop; wait $writer; }
before=$(du -sm $T/n0/data | cut -f1)
timeout 25 "$FG" --home $T/users/ada --timeout 10s purge --yes --keep-present /db >$T/out 2>&1; code=$?
[ -n "$CONTROL" ] || kill -0 $writer || broken "the writer has failed"
grep -q "erased purged" $T/log0 || within 10 grep -q "erased purged" $T/log0 || { tail -3 $T/out; broken "nothing was purged"; }
[ $code != 124 ] || shows "the purge of a 40 MB file has not ended after 25 s, and a node has grown from $before to $(du -sm $T/n0/data | cut -f1) MB"
fine "the purge has ended, with $code"
