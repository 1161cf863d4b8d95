#!/bin/bash
# The steps under "Changing the nodes" in docs/operating.md, one after another on three nodes: a rolling restart,
# adding a node, moving one, retiring one, and replacing a disk whose membership file is lost too.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save first

for n in 0 1 2; do stop $n; start $n; ready $n; done
save restarted

add 3; start 3; ready 3; save added

sed -i 's/:7401/:7411/' $T/name1 $T/n1/node.toml
ada node add $(cat $T/name1) 2>&1 | grep '^join' >$T/join || bug "node 1 cannot be moved"
stop 1; start 1; ready 1; save moved

ada node remove 0 || bug "node 0 cannot be retired"
stop 0; rm -rf $T/n0; save retired

stop 2; empty 2; rm $T/n2/membership; cat $T/join >>$T/n2/node.toml
start 2; ready 2; save replaced

all_is_there
