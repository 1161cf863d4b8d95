#!/bin/bash
# The help of "watch" and "web" says that other commands keep working. But while one of them, "cache serve" or a "mount --at" runs, "mount"
# waits for --timeout, and fails with "a home can be mounted only once", though nothing is mounted. Cause: holdClient in
# internal/cli/home.go can be no guest, and only the back of "cache go" gives way. CONTROL=1 starts the two in the other order.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/m || exit 2; MOUNTS=$T/m
watching() {
  "$FG" --home $C/users/alice watch / >$T/said 2>&1 & PIDS="$PIDS $!"; disown
  for _ in $(seq 100); do grep -q watching $T/said && return; sleep .1; done; exit 2
}
mounting() {
  "$FG" --home $C/users/alice --timeout 5s mount $T/m 2>$T/log & local p=$!; PIDS="$PIDS $p"; disown
  until mountpoint -q $T/m || [ ! -e /proc/$p ]; do sleep .05; done
}
if [ "$CONTROL" = 1 ]; then mounting; watching; else watching; mounting; fi
mountpoint -q $T/m && exit 0
cat $T/log; exit 1
