#!/bin/bash
# A limit: each of two nodes is rebuilt alone, and an administrator on its side removes the other. Both then serve, since a removed key must
# not be able to stop a cluster. This holds: neither side loses a save or is shown the other's, and one exchange of notes raises the alarm.
. "$(dirname "$0")/rebuild.bash"
found 0 1; start 0 1; ready 0 1; enrol bob; as bob mkdir /first || exit 2; ada ls / >/dev/null || exit 2
catch_up 0 1; catch_up 1 0
stop_together 0 1
for n in 0 1; do
  cp -a $C/users/ada $C/users/ada$n
  start_and_listen $n; must_rebuild $n $n; await "node $n serves" has $n node_ready -eq 1
  as ada$n --timeout 120s node remove --force $((1 - n)) || bug "the other node cannot be removed"
  [ $n = 0 ] || as bob --timeout 120s ls / >/dev/null || bug "bob cannot work on side 1"
  stop $n
done
start 0 1
as ada0 --timeout 120s mkdir /side0 && as bob --timeout 120s mkdir /side1 || bug "a side does not serve"
[ "$(as ada0 ls / | tr -d / | xargs)" = "first side0" ] && [ "$(as bob ls / | tr -d / | xargs)" = "first side1" ] || bug "the two histories are mixed"
as bob note | as ada0 compare -
[ $? = 4 ] || bug "an exchange of notes raises no alarm"
