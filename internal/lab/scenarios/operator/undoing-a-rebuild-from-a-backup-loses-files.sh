#!/usr/bin/env bash
# A rebuild from a backup "can be undone by putting the old data/ back on every node". On nodes with further
# disks it takes those disks as they are, and garbage collection then frees the blocks of all that was saved after the backup.
# After the undoing, those confirmed files are listed, but reading them reports tampering.
# CONTROL=1 uses nodes with no further disks.
. "$(dirname "$0")/lib.bash"
nodes="0 1 2"
found $nodes
[ -n "$CONTROL" ] || for n in $nodes; do give_disks $n $T/disk$n; done
start $nodes; ready $nodes
must ada retention 10s
save early; enrol bob
must "$FG" node backup $T/n0 $T/backup
for i in 1 2 3; do save late$i 2M; done

# docs/operating.md, "To rebuild from a backup". Ada's device is not used until it has been undone.
stop $nodes
for n in $nodes; do mv $T/n$n/data $T/data$n; done
rebuild() {
  start 1 2; for n in 1 2; do await "node $n runs" get $n metrics >/dev/null; done
  "$FG" node rebuild $T/n0 $nodes --backup $T/backup --yes >$T/out 2>&1
}
if ! rebuild; then
  [ -z "$CONTROL" ] || { cat $T/out; broken "the rebuild fails"; }
  crash 1 2
  for n in $nodes; do rm -rf $T/n$n/data; mv $T/disk$n/blocks $T/blocks$n; must "$FG" node init-disk $T/n$n $T/disk$n; done
  rebuild || { cat $T/out; broken "the rebuild fails"; }
fi
start 0; ready $nodes
must as bob cat /early
for n in $nodes; do : >$T/log$n; done
has_collected() { for n in $nodes; do [ $(grep -c "collected garbage" $T/log$n) -ge 4 ] || return; done; }
await "four rounds of garbage collection" has_collected

# "You want to undo a rebuild or a restore"
stop $nodes
for n in $nodes; do
  rm -rf $T/n$n/data; mv $T/data$n $T/n$n/data
  [ ! -d $T/blocks$n ] || { rm -rf $T/disk$n/blocks; mv $T/blocks$n $T/disk$n/blocks; }
done
start $nodes; for n in $nodes; do await "node $n runs" get $n metrics >/dev/null; done
must "$FG" node rebuild $T/n0 $nodes --from 0 --yes
ready $nodes
must ada stat /late3
rm -rf $T/users/ada/cache
for file in early late1 late2 late3; do
  ada cat /$file 2>$T/error | cmp -s - $T/saved/$file || { ada cluster lost; shows "/$file was confirmed, and is lost after the undoing: $(head -1 $T/error)"; }
done
fine "the rebuild is undone, and all files are there"
