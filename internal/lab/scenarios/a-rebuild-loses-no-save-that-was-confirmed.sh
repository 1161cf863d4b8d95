#!/usr/bin/env bash
# Four writers save while all three nodes are killed. Any two have every confirmed save, if only in the uncommitted end
# of a log. Two are rebuilt, and killed at some moment of that, after which the command is run again if need be.
. "$(dirname "$0")/rebuild.bash"
writers="w0 w1 w2 w3"
"$FG" dev up $C --users ada,${writers// /,} >/dev/null 2>&1 || exit 2
addrs=($(ada node list | grep -oE '127\.[0-9.]+:[0-9]+'))
"$FG" dev down $C; [ ${#addrs[@]} = 3 ] || exit 2
for n in 0 1 2; do ln -s $C/nodes/$n $T/n$n; done
cp $C/genesis $T/genesis
start() { local n; for n; do run $n --listen ${addrs[$n]}; done; }
write() { local i; for ((i = 0; ; i++)); do as $1 --timeout 2s mkdir /$1-$2-$i 2>/dev/null || break; echo $1-$2-$i >>$T/confirmed; done; }
serves() { has $1 node_voter -eq 1 && as ada --timeout 1s ls / >/dev/null 2>&1; }
# A rebuild refuses once a cluster works.
finish() { rebuild $1 $1 $2 --yes || serves $1; }

start 0 1 2; ready 0 1 2
for round in 0 1 2 3 4 5; do
  lost=$((round % 3)); a=$(((round + 1) % 3)); b=$(((round + 2) % 3)); writing=
  for w in $writers; do write $w $round & writing="$writing $!"; done
  sleep 1.$((RANDOM % 10)); crash_together 0 1 2; wait $writing

  start_and_listen $a $b
  rebuild $a $a $b --yes & rebuilding=$!
  sleep 0.$(printf %03d $((round * round * 25 + RANDOM % 50))); crash_together $a $b; wait $rebuilding
  start_and_listen $a $b
  await "the rebuild is finished" finish $a $b
  ada ls / | tr -d / >$T/listed || bug "the tree cannot be listed"
  ! grep -vxFf $T/listed $T/confirmed || bug "those confirmed saves are lost"
  for w in $writers; do as $w --timeout 60s ls / >/dev/null || bug "$w cannot go on"; done

  "$FG" node rejoin $T/n$lost; start $lost; ready 0 1 2
  await "all three vote" has $lost node_voters -eq 3
done
echo "ok: $(wc -l <$T/confirmed) saves"
