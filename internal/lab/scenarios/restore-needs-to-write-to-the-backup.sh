#!/bin/bash
# All nodes restore at once from one backup, as docs/backup.md has them do. That must work, and change nothing in
# the backup, which may be on a medium that cannot be written.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
head -c 20M /dev/urandom >$T/f; as alice --timeout 60s put $T/f /f || exit 2
"$FG" node backup $C/nodes/0 $T/backup --genesis $C/genesis >/dev/null || exit 2
"$FG" dev down $C; rm -r $C/nodes/[012]/data
listing() { find $T/backup -printf '%p %s %T@\n' | sort; }
before=$(listing); restores=
for n in 0 1 2; do "$FG" node restore $C/nodes/$n $T/backup --genesis $C/genesis >/dev/null & restores="$restores $!"; done
PIDS=$restores
for p in $restores; do wait $p || { echo "a restore failed"; exit 1; }; done
[ "$(listing)" = "$before" ] || { echo "the restores changed the backup"; exit 1; }
"$FG" dev up $C >/dev/null 2>&1 || exit 1
as bob --timeout 60s cat /f | cmp - $T/f || exit 1
