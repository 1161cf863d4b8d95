#!/usr/bin/env bash
# Two of three nodes are moved after a backup. After a restore they must find each other, and clients them.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
for n in 1 2; do
  sed -i "s/:740$n/:741$n/" $T/name$n $T/n$n/node.toml
  ada node add $(cat $T/name$n) >/dev/null 2>&1 || exit 2
  stop $n; start $n; ready $n
done
ada ls / >/dev/null || exit 2
crash 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start 0 1 2; ready 0 1 2
stop 0 1 2; start 0 1 2; ready 0 1 2
ada resume $(ada resume) || bug "resume fails"
[ $(ada node list | grep -c ':741[12]') = 2 ] || bug "the policy does not say where the nodes are"
all_is_there
crash 0
save b
