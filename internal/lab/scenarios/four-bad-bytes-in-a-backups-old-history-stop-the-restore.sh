#!/usr/bin/env bash
# B59, B62. Four bytes rot where a backup's ledger holds only past epochs. Its present files must still be restored. CONTROL=1: no rot.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0
mkdir $T/many; for i in $(seq 900); do : >$T/many/$(printf %0220d $i); done
ada put -r $T/many /many && ada rm -r /many || exit 2
save precious
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
table=$(ls -S $T/backup/ledger/*.sst | head -1)
[ -n "$CONTROL" ] || printf 'ROT!' | dd of=$table bs=1 seek=$(($(stat -c %s $table) / 2)) conv=notrunc status=none
crash 0; empty 0
"$FG" node restore $T/n0 $T/backup || [ -d $T/n0/data/ledger ] || { echo "no file can be had from the backup"; exit 1; }
start 0; ready 0; all_is_there
