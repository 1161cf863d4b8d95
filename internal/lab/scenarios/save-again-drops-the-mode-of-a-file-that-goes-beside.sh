#!/usr/bin/env bash
# After the backup Bob rewrites a file of mode 600. After a restore Carol saves it first, so his version goes beside it.
# That must still have mode 600. CONTROL=1: Carol saves nothing.
. "$(dirname "$0")/restored.bash"
(umask 077; echo one >$T/token)
as bob put $T/token /token || exit 2
node backup
mount_as bob
echo two >$T/bob/token && [ $(stat -c %a $T/bob/token) = 600 ] && umount $T/bob || exit 2
while kill -0 ${PIDS##* } 2>/dev/null; do sleep .1; done
restore_and_resume
[ -n "$CONTROL" ] || echo three | as carol put - /token || exit 2
as bob recover --save-again || exit 2
as alice ls -l / | tee $T/list
! grep -v '^-rw-------' $T/list || { echo "BUG: every version had mode 600"; exit 1; }
