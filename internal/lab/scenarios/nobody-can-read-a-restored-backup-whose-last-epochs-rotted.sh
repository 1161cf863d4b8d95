#!/usr/bin/env bash
# history.md: a restore takes all that is left of a damaged ledger, and lost epochs do not affect the present files. alarms.md: "resume
# --accept-unaudited" goes on past them. Four bytes rot in each table of a backup in turn. Whenever the restore succeeds, somebody
# must be able to read the present file, if need be after a resume. CONTROL=1: no rot.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $2 >/dev/null; }
echo precious | as alice put - /precious || exit 2
for u in bob carol alice bob carol; do echo $u | as $u put - /$u || exit 2; done
node backup $T/whole && "$FG" dev down $C >/dev/null 2>&1 && cp -a $C/users $T/users || exit 2
anybody_reads() { for u in alice bob carol; do [ "$(as $u --timeout 5s cat /precious)" = precious ] && return; done; false; }
for table in $(cd $T/whole/ledger; ls -S *.sst); do
  rm -rf $T/backup $C/nodes/0/data $C/users; cp -a $T/whole $T/backup; cp -a $T/users $C/users
  [ -n "$CONTROL" ] || printf 'ROT!' | dd of=$T/backup/ledger/$table conv=notrunc status=none
  node restore $T/backup || continue
  "$FG" dev up $C >/dev/null 2>&1 || exit 2
  anybody_reads || { head=$(as alice --timeout 10s resume) && as alice resume --accept-unaudited $head && anybody_reads; } ||
    { echo "the restore exited with 0 and the node is ready, but no device can read a file or resume"; exit 1; }
  "$FG" dev down $C >/dev/null 2>&1; restored=1
done
[ -n "$restored" ] || exit 2
echo "every restore that succeeded gave the present file"
