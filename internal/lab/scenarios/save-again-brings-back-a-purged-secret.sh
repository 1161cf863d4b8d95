#!/usr/bin/env bash
# B70. After the backup, Bob saves a secret, and Alice purges it. After a restore, his "recover --save-again" must not upload it
# again from his record. CONTROL=1: there is no restore.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
node backup
echo hunter2 | as bob put - /prod.env && as alice rm /prod.env && as alice purge --yes /prod.env || exit 2
echo work | as bob put - /notes || exit 2
if [ -z "$CONTROL" ]; then
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
  node restore
  "$FG" dev up $C >/dev/null 2>&1 && as alice resume --drop-purges $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
fi
as alice recover --save-again
as alice purge --yes /prod.env
as bob recover --save-again
[ "$(as carol cat /notes)" = work ] || exit 2
[ "$(as carol cat /prod.env)" = hunter2 ] || exit 0
echo "the purged secret is a present file again"; exit 1
