#!/usr/bin/env bash
# A removed tree of 300 files had one that has been purged since, and another file has been renamed. The rest fits the quota,
# and is restored. CONTROL=1: the purged file is small.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/q/t; for i in $(seq 300); do echo >$T/q/t/$i; done
head -c 600 /dev/urandom >$T/q/a; head -c $((CONTROL ? 6 : 600)) /dev/urandom >$T/q/t/leak
as alice put -r $T/q /q && as alice snapshot add old >/dev/null && as alice rm -r /q/t && as alice mv /q/a /q/0 || exit 2
as alice purge --yes /q/t/leak >/dev/null 2>&1 && as alice quota set /q --bytes 1000 || exit 2
as alice restore --at old /q
[ "$(as alice ls /q/t | wc -l)" = 300 ] && exit 0
echo "the 900 bytes that can be restored fit in 1000, and were not"; exit 1
