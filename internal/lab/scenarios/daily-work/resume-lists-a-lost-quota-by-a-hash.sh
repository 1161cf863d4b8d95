#!/bin/bash
# docs/alarms.md, "The policy": resume "lists the other losses, such as enrolments, nodes and snapshots, for you to redo."
# A quota that was set after the backup is listed as "path 54ec254d (1 deep) has a quota of 1000000000 bytes",
# though the directory is in the restored tree. No command turns that hash into a path, so it cannot be redone.
# CONTROL=1: the lost change is a snapshot, which is listed by its name.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team
must as ada mkdir /releases
must "$FG" node backup node backup
if [ -n "$CONTROL" ]; then must as ada snapshot add releases; else must as ada quota set --bytes 1GB /releases; fi

stop $NODE; mv node/data lost-data
must "$FG" node restore node backup
start_node
head=$(as ada resume 2>said) || broken resume
as ada resume $head >>said 2>&1 || broken "resume $head"
grep -q releases said || as ada quota list | grep -q releases ||
  bug "the lost quota is neither set again nor named:$(grep -m1 quota said | cut -c2-)"
echo "the loss is named"
