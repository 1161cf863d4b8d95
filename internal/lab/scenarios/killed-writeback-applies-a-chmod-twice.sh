#!/usr/bin/env bash
# Alice's --writeback mount gives a directory mode 777, and is killed just as that is applied. Bob sees it, and sets 700 again.
# Her next mount must not apply the chmod a second time. CONTROL=1: Bob sets 750, a mode that the directory never had.
. "$(dirname "$0")/two.bash"
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob
py $ALICE $(cat $C/nodes/*/pid) <<'PY' || exit 2
os.mkdir(A + "/d"); os.mkdir(A + "/d/sub", 0o700)
kill_before_the_reply(lambda: os.chmod(A + "/d/sub", 0o777), lambda: None)
PY
MODE=700; [ "$CONTROL" = 1 ] && MODE=750
[ $(stat -c %a $T/bob/d/sub) = 777 ] && chmod $MODE $T/bob/d/sub || exit 2
umount -l $T/alice; rmdir $T/alice; mount_as alice --writeback
[ $(stat -c %a $T/bob/d/sub) = $MODE ] || { echo "Bob's confirmed chmod $MODE was undone: the mode is $(stat -c %a $T/bob/d/sub)"; exit 1; }
