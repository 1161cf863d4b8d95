#!/usr/bin/env bash
# Open bug: expected to fail.
# All machines are lost, and the cluster is restored on others. The nodes get a join line, and serve. But no
# command tells a device where they are, not even the one that gives a node a new address.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
crash 0 1 2
for n in 0 1 2; do sed -i "s/:740$n/:741$n/" $T/name$n $T/n$n/node.toml; rm $T/n$n/membership; done
for n in 0 1 2; do
  echo "join = [\"$(cat $T/name0)\", \"$(cat $T/name1)\", \"$(cat $T/name2)\"]" >>$T/n$n/node.toml
  empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2
done
start 0 1 2; ready 0 1 2
as ada --timeout 10s node add $(cat $T/name0)
[ $? != 3 ] || bug "the administrator's device reaches no node"
