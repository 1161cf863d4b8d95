#!/usr/bin/env bash
# `purge` exits with 3, "no answer from the servers", as soon as reading the path's log takes longer than --timeout
# in all, though the servers answer each question within milliseconds, and `log` with the same timeout works. Nothing is listed or erased.
# That log has a step for each version, as for each synced write of a database. It also reads all kept epochs in which the path was empty.
# With the default of 30 s, it showed with 100,000 saves in 6,300 epochs. The script makes fewer, and takes a third of the time that `log` needs.
# CONTROL=1 purges a file with one version, in a history that is as long.
# Runs only by name: it makes a long history, which takes several cores for minutes.
. "$(dirname "$0")/lib.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
enrol bob; mount_as bob
save other
python3 - $T/bob/db <<'PY' || broken "the file cannot be edited"
import os, sys, time
fd, end = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), time.time() + 100
for _ in range(8000):
    os.pwrite(fd, os.urandom(100), 0)
    os.fsync(fd)
    if time.time() > end:
        break
PY
path=/db; [ -z "$CONTROL" ] || path=/other
must ada rm $path
millis() { echo $(($(date +%s%N) / 1000000)); }
began=$(millis); must ada log /db; took=$(($(millis) - began)); versions=$(wc -l <$T/out)
[ $took -ge 2400 ] || broken "the log takes only $took ms"
timeout=$((took / 3))ms
must as ada --timeout $timeout log /db
as ada --timeout $timeout purge --yes $path >$T/out 2>&1; code=$?
[ $code != 3 ] || shows "log lists $versions versions with --timeout $timeout, but purge says: $(grep -m 1 '^forkguard' $T/out)"
[ $code = 0 ] || { tail -3 $T/out; broken "the purge fails for another reason"; }
fine "the file is purged"
