#!/bin/bash
# With --writeback, a file whose close succeeded is either saved or kept in the home, unless the mount is killed.
# The disk of the home is full for a moment while files are being written. The servers are well throughout.
. "$(dirname "$0")/lib.bash"
command -v python3 >/dev/null || exit 2
H=$C/users/alice; mkdir -p $H; mount -t tmpfs -o size=128m,mode=700 none $H || exit 2; MOUNTS=$H
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d || exit 2; sleep 3
python3 - $T/alice/d $H/filler >$T/closed <<'P' || exit 2
import concurrent.futures, os, subprocess, sys, time
def write(name):
    try:
        with open(sys.argv[1] + "/" + name, "w") as f:
            f.write((name + "\n") * 100)
        os.write(1, (name + "\n").encode())
    except OSError:
        pass
for round in range(8):
    for i in range(50):
        write(f"early{round}-{i}"); time.sleep(.01)
    filling = subprocess.Popen("cat /dev/zero >" + sys.argv[2], shell=True, stderr=subprocess.DEVNULL)
    with concurrent.futures.ThreadPoolExecutor(4) as writers:
        writers.map(write, [f"late{round}-{i}" for i in range(600)])
    filling.wait(); time.sleep(.5)
    os.unlink(sys.argv[2]); time.sleep(3)
P
sync $T/alice/d 2>/dev/null
as bob get -r /d $T/got >/dev/null 2>&1 || exit 2
lost=0
for name in $(cat $T/closed); do
  grep -qsx $name $T/got/$name $H/unsaved/*/*-$name || lost=$((lost + 1))
done
grep -m1 'failed too' $T/alice.log | cut -c1-300
echo "$lost of $(wc -l <$T/closed) files whose close succeeded are neither saved nor kept in the home"
[ $lost = 0 ]
