#!/usr/bin/env bash
# Under a quota with no room for both, a directory of 4,100 entries is to replace a file. See journal/a-transfer-deleted-before-it-had-copied.md.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/q || exit 2
head -c 1000000 /dev/urandom >$T/q/model
as alice put -r $T/q /q && as alice quota set --bytes 1MB /q || exit 2
rm $T/q/model; mkdir $T/q/model; for i in $(seq 4100); do echo $i >$T/q/model/$i; done
as alice put -r --delete $T/q /q 2>$T/said || { tail -n 1 $T/said; exit 1; }
