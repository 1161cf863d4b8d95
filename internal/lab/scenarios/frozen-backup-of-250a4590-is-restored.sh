#!/usr/bin/env bash
# A backup that 250a4590 made restores a cluster, and that release's homes go on from it.
. "$(dirname "$0")/frozen.bash"
thaw 250a4590
for disk in 0/a 0/b 2/c; do
  rm -r $T/disks/${disk#*/}/* && "$FG" node init-disk $T/n${disk%/*} $T/disks/${disk#*/} || bug "a disk cannot be labelled anew"
done
backup_is_restored
