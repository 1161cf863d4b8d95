#!/usr/bin/env bash
# With --writeback, the home's disk fills while files are being written. Every call must end or fail, though the disk stays full.
# CONTROL=1 leaves the disk half empty.
. "$(dirname "$0")/lib.bash"
H=$C/users/alice; mkdir -p $H; mount -t tmpfs -o size=128m,mode=700 none $H || exit 2; MOUNTS=$H
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d || exit 2; sleep 3
python3 - $T/alice/d $H/filler <<'P'
import concurrent.futures, os, subprocess, sys, time
def write(name):
    try:
        with open(sys.argv[1] + "/" + name, "w") as f:
            f.write((name + "\n") * 100)
    except OSError:
        pass
fill = "head -c 30M /dev/zero >" if os.getenv("CONTROL") else "cat /dev/zero >"
for round in range(8):
    for i in range(50):
        write(f"early{round}-{i}"); time.sleep(.01)
    filling = subprocess.Popen(fill + sys.argv[2], shell=True, stderr=subprocess.DEVNULL)
    with concurrent.futures.ThreadPoolExecutor(4) as writers:
        waiting, done = [writers.submit(write, f"late{round}-{i}") for i in range(600)], True
        while waiting and done:
            done, waiting = concurrent.futures.wait(waiting, timeout=40, return_when="FIRST_COMPLETED")
        filling.wait(); time.sleep(.5)
        os.unlink(sys.argv[2])
    if waiting:
        sys.exit(7)
    time.sleep(3)
P
case $? in
  0) ;;
  7) echo "on a full home, a call neither ended nor failed in 40 s"; exit 1 ;;
  *) exit 2 ;;
esac
