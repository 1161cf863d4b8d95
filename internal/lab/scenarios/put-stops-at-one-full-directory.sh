#!/usr/bin/env bash
# A115, B110. "put -r" must save the other files, though one subdirectory is over its quota. CONTROL=1 gives that enough room.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
for d in $(seq 10); do mkdir -p $T/proj/src/d$d; for f in $(seq 30); do echo "$d $f" > $T/proj/src/d$d/f$f; done; done
mkdir $T/proj/logs; head -c 20000 /dev/urandom > $T/proj/logs/big
as alice mkdir -p /proj/logs && as alice quota set --bytes $([ -n "${CONTROL:-}" ] && echo 1MB || echo 10KB) /proj/logs >/dev/null 2>&1 || exit 2
as bob put -r $T/proj /proj; echo "put: exit $?"
as carol get -r /proj $T/out || exit 2
diff -r $T/proj/src $T/out/src >/dev/null 2>&1 && exit 0
echo "put -r saved $(find $T/out/src -type f 2>/dev/null | wc -l) of 300 files that no quota limits, because another directory was full"; exit 1
