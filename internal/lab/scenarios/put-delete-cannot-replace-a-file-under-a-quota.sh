#!/usr/bin/env bash
# /q has a quota of 1 MB, and a file of 600 KB. Locally it has moved from "model" to "model/part". "put -r --delete" keeps the old file
# aside, where it counts, so it fails on every run although its result fits. CONTROL=1: the quota is 2 MB.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
quota=1MB; [ -z "$CONTROL" ] || quota=2MB
mkdir $T/q; head -c 600K /dev/urandom >$T/q/model
as alice put -r $T/q /q && as alice quota set --bytes $quota /q || exit 2
mv $T/q/model $T/part; mkdir $T/q/model; mv $T/part $T/q/model
as alice put -r --delete $T/q /q || as alice put -r --delete $T/q /q || { echo "a tree that fits its quota cannot be put"; exit 1; }
as alice cat /q/model/part | cmp - $T/q/model/part || exit 1
