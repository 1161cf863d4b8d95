#!/bin/bash
# A machine for containers has thousands of mounts that have nothing to do with Forkguard. With ten times as many, reading files that
# a colleague has replaced must not cost over three times as much, nor must mounts that come and go elsewhere. Needs root.
# Runs only by name: it compares times, which a busy machine upsets.
[ -n "${APART:-}" ] || APART=1 exec unshare -m --propagation private "$0" "$@"
. "$(dirname "$0")/lib.bash"
need python3
cluster --nodes 1
mkdir src pods
must attach -t tmpfs none "$T/pods"
cat >pods.py <<'PY'
import ctypes, os, sys, time
libc = ctypes.CDLL(None, use_errno=True)
for i in range(int(sys.argv[2]), int(sys.argv[3])):
    path = f"pods/volume-{i}".encode(); os.makedirs(path, exist_ok=True)
    assert libc.mount(path, path, None, 4096, None) == 0
    if sys.argv[1] == "flap": time.sleep(0.05); assert libc.umount(path) == 0; time.sleep(0.05)
PY
publish() { rm -f src/*; for i in $(seq 300); do echo "$1 $i" >src/f$i; done; must bob rm -r /site; must bob put -r src /site; }
must bob mkdir /site
mount_as alice a
declare -A ms wall idle
from=0
for n in 300 3000; do
	must python3 pods.py add $from $n; from=$n
	publish old; must cat a/site/* >/dev/null
	for i in $(seq 300); do echo "$n $i" >src/new; mv src/new src/f$i; done
	must bob put -r src /site
	before=$(cpu $MOUNT_PID) began=$(now)
	same "the new files" 300 "$(cat a/site/* | grep -c "^$n ")"
	ms[$n]=$(($(cpu $MOUNT_PID) - before)) wall[$n]=$(($(now) - began))
	must bob rm $(seq -f /site/f%g 300)
	before=$(cpu $MOUNT_PID) began=$(now)
	for i in $(seq 300); do [ -e a/site/f$i ] && fault "no f$i" "it is there"; done
	ms[gone$n]=$(($(cpu $MOUNT_PID) - before)) wall[gone$n]=$(($(now) - began))
	before=$(cpu $MOUNT_PID)
	must python3 pods.py flap 9000 9050
	idle[$n]=$(($(cpu $MOUNT_PID) - before))
	echo "$n mounts: ${wall[$n]} ms to read 300 replaced files, ${wall[gone$n]} ms to miss 300 removed ones"
done
ratio "ms of CPU for replaced files" "${ms[300]}" "${ms[3000]}" 3
ratio "ms of CPU for removed files" "${ms[gone300]}" "${ms[gone3000]}" 3
ratio "ms of CPU while 50 other mounts come and go" "${idle[300]}" "${idle[3000]}" 3
verdict
