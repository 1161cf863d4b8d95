#!/bin/bash
# A small file waits for zone b, whose node comes back on an empty disk and so takes a snapshot, which has no blocks.
# Zone a is lost as soon as the save is confirmed. The file must be in zone b. CONTROL=1: the log is not cut, so b needs no snapshot.
. "$(dirname "$0")/zones.bash"
two_zones a a b; enrol bob; as bob ls / >/dev/null
[ -n "$CONTROL" ] || { echo x | ada put - /x && ada rm /x && ada purge --yes /x >/dev/null 2>&1 || exit 2
  for n in 0 1 2; do await "node $n cuts its log" grep -q "erased purged" $T/log$n; done; }
crash 2; empty 2
head -c 3000 /dev/urandom >$T/small
( as bob --timeout 120s put $T/small /small && kill -9 ${PID[0]} ${PID[1]} ) & put=$!
sleep 12; start 2; wait $put || exit 2
grep -i snapshot $T/log2
sleep 1; must_rebuild 2 2; await "it serves" ada ls /
rm -rf $C/users/ada/cache; as ada --timeout 8s cat /small | cmp - $T/small || bug "the confirmed small file is lost"
