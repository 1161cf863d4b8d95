#!/usr/bin/env bash
# "restore" spares a present file whose old version it cannot bring back. A directory was moved, one of its files was cleaned of a secret,
# and the old version purged. The same must hold if a quota makes the restore free room first. CONTROL=1: no quota.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/p/app; echo secret >$T/p/app/config; head -c 600 /dev/zero >$T/p/app/data
as alice put -r $T/p /p && as alice snapshot add good >/dev/null && as alice mv /p/app /p/moved || exit 2
echo clean | as alice put - /p/moved/config && as alice purge --yes --keep-present /p/moved/config >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || as alice quota set --bytes 1000 /p || exit 2
as alice restore --at good /p
as alice get -r /p $T/got && grep -rqx clean $T/got && { echo "the file's only version is still there"; exit 0; }
echo "config is in neither place; /p holds: $(cd $T/got; find . -type f | xargs)"; exit 1
