#!/usr/bin/env bash
# A sync deletes only what was deleted on the other side, and after a conflict the saved version keeps the name.
# Alice saves a huge file over "plan" by mistake, while Bob edits it. His sync moves his version aside, but has no room for hers. She restores
# the earlier plan. His next sync deletes it for everybody, with exit code 0, though nobody has deleted anything.
# A kill or a lost network between the move and the fetch leaves the same state.
# CONTROL=1: her mistake fits on his disk.
. "$(dirname "$0")/disk.bash"; up; new_disk 16M
echo agreed | as alice put - /team/plan && as alice snapshot add before >/dev/null && as bob sync $D/folder /team || exit 2
echo his >$D/folder/plan
head -c $([ -n "$CONTROL" ] && echo 1M || echo 30M) /dev/urandom | as alice put - /team/plan || exit 2
as bob sync -v $D/folder /team
as alice restore --at before /team/plan || exit 2
echo "after her restore:"; as bob sync -v $D/folder /team; code=$?
[ "$(as alice cat /team/plan 2>/dev/null)" ] || wrong "the sync exited with $code, and has deleted /team/plan; /team has only" $(as alice ls /team)
