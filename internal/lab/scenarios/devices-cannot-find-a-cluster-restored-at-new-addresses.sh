#!/usr/bin/env bash
# All machines are lost, and the cluster is restored on others. The nodes get a join line, and serve. A device
# must be able to learn where they are, though a save that was cut off gives it the alarm before any amendment.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
echo lost | ada put - /lost || exit 2
crash 0 1 2
for n in 0 1 2; do sed -i "s/:740$n/:741$n/" $T/name$n $T/n$n/node.toml; rm $T/n$n/membership; done
for n in 0 1 2; do
  echo "join = [\"$(cat $T/name0)\", \"$(cat $T/name1)\", \"$(cat $T/name2)\"]" >>$T/n$n/node.toml
  empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2
done
start 0 1 2; ready 0 1 2
ada settings moved 127.0.0.1:7400=127.0.0.1:7410,127.0.0.1:7401=127.0.0.1:7411,127.0.0.1:7402=127.0.0.1:7412 &&
  ada resume $(ada resume) || bug "the administrator's device reaches no node"
for n in 0 1 2; do ada node add $(cat $T/name$n) >/dev/null || bug "node $n cannot be given its new address"; done
ada settings moved "" || exit 2
all_is_there
save b
