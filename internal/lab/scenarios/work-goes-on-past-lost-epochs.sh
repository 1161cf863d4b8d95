#!/usr/bin/env bash
# The only node has a bad bit in its oldest epochs. It goes on, audits and backups name what is lost and fail, and such a backup can be restored.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0
# The epochs that save these make the first large table.
python3 -c "
import os
os.mkdir('$T/links')
for i in range(50): os.symlink('x' * 4000, f'$T/links/{i}')" || exit 2
stop 0; start 0; ready 0
ada put -r $T/links /links 2>/dev/null && ada rm -r /links || exit 2
stop 0; start 0; ready 0
save kept; stop 0
table=$(find $T/n0/data/ledger -name "*.sst" -size +100k | sort | head -1)
printf '\xff\x00\xff' | dd of=$table bs=1 seek=50000 conv=notrunc status=none || exit 2
start 0; ready 0

ada audit >$T/said 2>&1; code=$?; cat $T/said
[ $code = 0 ] && exit 2
[ $code = 1 ] && grep -q 'NOT AUDITED: the servers say that they have lost epochs [0-9]' $T/said || bug "the audit exits with $code"
ready 0; await "the node says what it lacks" status_says 'no node has a part of the history'
save later; all_is_there
"$FG" node backup $T/n0 $T/backup >$T/said 2>&1; code=$?; cat $T/said
[ $code = 1 ] && grep -q 'lacks a part of the history.*epochs [0-9]' $T/said || bug "the backup exits with $code"

stop 0; empty 0
"$FG" node restore $T/n0 $T/backup || bug "that backup cannot be restored"
start 0; ready 0; all_is_there
