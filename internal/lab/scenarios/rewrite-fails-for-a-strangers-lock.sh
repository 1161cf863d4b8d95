#!/usr/bin/env bash
# Alice and Bob rewrite one file at the same time, and neither takes a lock. Another program of Bob's
# holds a lock on another file. Both must succeed, and the file must hold one version, whole.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; echo old >$T/alice/f && mkfifo $T/locked $T/unlock $T/written $T/go || exit 2
flock $T/bob/unrelated sh -c ": >$T/locked; cat $T/unlock" &
cat $T/locked
python3 -c 'import sys
with open(sys.argv[1], "wb", 0) as f: f.write(b"Alice"); open(sys.argv[2], "w").close(); open(sys.argv[3]).read()' $T/alice/f $T/written $T/go &
alice=$!
cat $T/written; echo Bob >$T/new; cp $T/new $T/bob/f; copied=$?
: >$T/go; wait $alice; closed=$?
: >$T/unlock
[ $copied = 0 ] || exit 2
got=$(cat $T/bob/f); echo "Alice's program ended with $closed, and the file holds $got"
[ $closed = 0 ] && [[ $got = Alice || $got = Bob ]] || shows "a rewrite has failed"
