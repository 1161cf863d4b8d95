#!/usr/bin/env bash
# A lock's holder is a second thread, and its mount is killed and started again. It must save nothing until it lets go, though /proc/PID/fd does not
# show its lock's file: in one round the first thread has ended, and in the other the holder has a table of descriptors of its own.
. "$(dirname "$0")/two.bash"
mount_as bob; : >$T/bob/lock && mkfifo $T/held $T/go || exit 2
cat >$T/holder.py <<'PY'
import ctypes, fcntl, os, sys, threading, time
T, kind = sys.argv[1:]; libc = ctypes.CDLL(None); CLONE_FILES = 0x400
def work():
    if kind == "own-table": assert libc.unshare(CLONE_FILES) == 0
    while kind == "first-ended" and ") Z " not in open("/proc/self/stat").read(): time.sleep(.01)
    lock = os.open(T + "/alice/lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)
    open(T + "/held", "w").close(); open(T + "/go").read()
    try: os.mkdir(T + "/alice/late"); os._exit(1)
    except OSError: pass
    try: os.close(lock)
    except OSError: pass
    try: os.mkdir(T + "/alice/" + kind); os._exit(0)
    except OSError: os._exit(3)
threading.Thread(target=work).start()
if kind == "first-ended": libc.pthread_exit(None)
PY
mount_as alice
for kind in first-ended own-table; do
  mount=${PIDS##* }; python3 $T/holder.py $T $kind & holder=$!
  timeout 60 cat $T/held && kill -9 $mount || exit 2
  while stat -f $T/alice >/dev/null 2>&1; do sleep .05; done
  "$FG" --home $C/users/alice mount $T/alice 2>>$T/alice.log & PIDS="$PIDS $holder $!"; disown
  for _ in $(seq 600); do [ -e $T/alice/lock ] && break; sleep .1; done
  flock -w 30 $T/bob/lock true && [ -e $T/alice/lock ] || exit 2
  : >$T/go; wait $holder || { echo "$kind: the holder ended with $? (1: it saved after the loss, 3: not after letting go)"; exit 1; }
done
