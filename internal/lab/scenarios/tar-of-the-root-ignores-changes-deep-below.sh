#!/usr/bin/env bash
# The root's times move with its own entries alone, so tar must not fail for work in a folder that it leaves out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
mkdir -p $T/alice/src $T/alice/scratch/deep && head -c 200000 /dev/urandom >$T/alice/src/data || exit 2
tar -C $T/alice --exclude=./scratch --checkpoint=10 --checkpoint-action="exec=echo x >>$T/bob/scratch/deep/log" -cf $T/out.tar . || exit 1
[ -s $T/bob/scratch/deep/log ] || exit 2
before=$(stat -c %y $T/alice) && touch $T/bob/new || exit 2
[ "$(stat -c %y $T/alice)" != "$before" ]
