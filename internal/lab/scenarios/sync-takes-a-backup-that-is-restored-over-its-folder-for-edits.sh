#!/usr/bin/env bash
# Bob restores a backup over his folder while it is being synced, and its record comes long before or after its files.
# The old bytes may not replace Alice's later edit. CONTROL=1: no sync comes in between.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
for order in "src .forkguard-sync" ".forkguard-sync src"; do
  top=/team-${order:1:1} F=$T/folder${order:1:1}
  mkdir -p $F/src && echo old >$F/src/plan && touch -d yesterday $F/src/plan && as bob sync $F $top && tar -C $F -cf $T/backup.tar . || exit 2
  echo hers | as alice put - $top/src/plan && as bob sync $F $top || exit 2
  for part in $order; do
    tar -C $F -xf $T/backup.tar ./$part || exit 2
    [ -n "${CONTROL:-}" ] || as bob sync -v $F $top # as --watch would
  done
  as bob sync -v $F $top
  got=$(as alice cat $top/src/plan)
  [ "$got" = hers ] || { echo "after a restore of $order, Alice reads: $got"; exit 1; }
done
