#!/bin/bash
# A node of two is given a mistyped address. The manual says: "If the address was mistyped, run the command again with the right
# one." That must work, or the first command must be refused. CONTROL=1 has three nodes.
. "$(dirname "$0")/nodes.bash"
nodes="0 1"; [ -z "$CONTROL" ] || nodes="0 1 2"
found $nodes; start $nodes; ready $nodes; save first
as ada --timeout 10s node add $(sed s/:7401/:7141/ $T/name1) >/dev/null
readdress 1 7411
corrects() { as ada --timeout 10s node add $(cat $T/name1) >/dev/null; }
corrects && corrected=1
stop 1; start 1
[ -n "$corrected" ] || corrects || {
  stop $nodes; sed -i s/:7411/:7401/ $T/n1/node.toml; start $nodes
  as ada --timeout 10s ls / || echo "nor does a restart of both at their old addresses help"
  shows "the address cannot be corrected, and nobody can read or save"
}
ready $nodes; all_is_there
fine "the node has moved"
