#!/usr/bin/env bash
# One of three zones is lost, and the operator takes its node out before adding another. Two zones would be left, and saves
# would stop without either. That must not happen. If he gives the zone up, the others lose their names too.
. "$(dirname "$0")/runbook.bash"
zones=(a b c)
for n in 0 1 2; do "$FG" node init $T/n$n --addr 127.0.0.1:$((7400 + n)) --zone ${zones[$n]} >/dev/null || exit 2; done
found 0 1 2; start 0 1 2; ready 0 1 2
crash 2
for verb in drain remove; do
  ada node $verb 2 2>$T/said && bug "node $verb leaves two zones"
  grep -q -e --fewer-zones $T/said || bug "node $verb says: $(cat $T/said)"
done
[ $(ada node list | grep -c active) = 3 ] || bug "a refused command has drained the node"
ada node drain --fewer-zones 2 || bug "the zone cannot be given up"
! ada node list | grep '/[abc]$' || bug "nodes keep their zones"
ada node remove 2 || bug "the draining node cannot be removed"
