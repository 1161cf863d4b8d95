#!/usr/bin/env bash
# Two programs update a file each in place: read, ftruncate(0), write, close. The node is paused after the reads. One gets
# SIGTERM at once, and the other after a while. Once the node is back, each file must be the old or the new one.
# CONTROL=1 sends no signal.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
NODE=$(for p in $(pgrep -f -- "$C"); do ours $p && ! grep -qzx mount /proc/$p/cmdline && echo $p; done); [ -n "$NODE" ] || exit 2
PIDS="$PIDS $NODE"; declare -A job
for f in soon late; do
  echo old > $T/bob/$f || exit 2
  mkfifo $T/$f.read $T/$f.go
  python3 -c '
import sys
with open(sys.argv[1], "r+") as f:
    f.read(); open(sys.argv[2] + ".read", "w").close(); open(sys.argv[2] + ".go").read()
    f.seek(0); f.truncate(); f.write("new\n")' $T/alice/$f $T/$f & job[$f]=$!; PIDS="$PIDS $!"
  timeout 60 cat $T/$f.read || exit 2
done
stop() { [ -n "$CONTROL" ] || kill -TERM ${job[$1]}; }
kill -STOP $NODE; sleep 3; : > $T/soon.go; : > $T/late.go
sleep .3; stop soon; sleep 2; stop late
sleep 1; kill -CONT $NODE; wait ${job[@]}; sleep 3
for f in soon late; do
  got=$(timeout 30 cat $T/bob/$f) || exit 2; echo "The file $f holds '$got'"; [ "$got" = old ] || [ "$got" = new ] || exit 1
done
