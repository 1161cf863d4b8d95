#!/usr/bin/env bash
# A restore takes all that is left of a damaged ledger. In three copies of a backup, Pebble's file of options rots, a table that
# holds only past epochs loses its last byte, and that table is gone. Each must give the present files.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/$2 >/dev/null; }
mkdir $T/many; for i in $(seq 300); do : >$T/many/$(printf %0220d $i); done
for _ in 1 2 3 4 5 6; do touch $T/many/* && as alice put -r $T/many /many && as alice rm -r /many || exit 2; done
echo precious | as alice put - /precious && as bob ls / >/dev/null && node backup whole || exit 2
largest() { ls -S $1/*.sst | head -1; }
rotten() { printf 'ROT!' | dd of=$(ls $1/OPTIONS-* | tail -1) conv=notrunc status=none; }
short() { truncate -s -1 $(largest $1); }
absent() { rm $(largest $1); }
for damage in rotten short absent; do
  cp -a $T/whole $T/$damage && $damage $T/$damage/ledger && cp -a $C/users/bob $C/users/$damage || exit 2
  "$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
  node restore $damage || [ -d $C/nodes/0/data/ledger ] || { echo "$damage: no file can be had from the backup"; exit 1; }
  "$FG" dev up $C >/dev/null 2>&1 && [ "$(as $damage cat /precious)" = precious ] || { echo "$damage: the file is not back"; exit 1; }
done
