#!/usr/bin/env bash
# Alice's --writeback mount defers an append and is killed. Bob appends to the same log. Her next mount must save her line too.
# CONTROL=1: Bob appends to another file.
. "$(dirname "$0")/two.bash"
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob
py $ALICE $(cat $C/nodes/*/pid) <<'PY' || exit 2
os.mkdir(A + "/d"); save(A + "/d/log", b"start\n")
kill_before_the_reply(lambda: save(A + "/d/first", b"x"), lambda: save(A + "/d/log", b"alice\n", "ab"))
save(B + ("/d/other" if CONTROL else "/d/log"), b"bob\n", "ab")
PY
umount -l $T/alice; rmdir $T/alice; mount_as alice --writeback
grep -q alice $T/bob/d/log || { echo "Alice's closed append never arrived:" $(cat $T/bob/d/log); exit 1; }
