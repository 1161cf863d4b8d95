#!/usr/bin/env bash
# Five nodes with further disks restore one backup, as docs/backup.md says. A voter that takes one sibling's
# id, and then the final one, refuses the disks that its own restore has just filled: "from the other side of a restore".
# No restart helps. That happens by chance when all five start at once. Here one of them restarts early, which makes it certain.
# CONTROL=1 leaves out the early start of that node.
. "$(dirname "$0")/lib.bash"
nodes="0 1 2 3 4"
found $nodes
for n in $nodes; do give_disks $n $T/disk$n; done
start $nodes; ready $nodes
for i in 1 2 3 4 5; do save file$i; done
must "$FG" node backup $T/n0 $T/backup
crash $nodes
for n in $nodes; do
  rm -rf $T/n$n/data $T/disk$n/blocks; : >$T/log$n
  must "$FG" node init-disk $T/n$n $T/disk$n
  must "$FG" node restore $T/n$n $T/backup
done

# The ids are random, so the nodes are named by their order.
id_of() { python3 -c '
import sys
value = 0
for i, byte in enumerate(open(sys.argv[1], "rb").read()[32:]):
    value |= (byte & 127) << 7 * i
    if byte < 128: break
print("%016x" % value)' $T/n$1/data/cluster; }
read a b c d e <<<$(for n in $nodes; do echo $(id_of $n) $n; done | sort | cut -d' ' -f2 | xargs)
runs() { local n; for n; do await "node $n runs" get $n metrics >/dev/null; done; sleep 4; }
start $b $c; runs $b $c
[ -n "$CONTROL" ] || { start $d; runs $d; stop $d; }
start $e; runs $e $c
start $a; runs $a
start $d; runs $nodes
await "the cluster works" has $a node_voters -eq 5
ready $a $b $d $e
out() { for n in $nodes; do has $n node_block_disks_out -eq 0 || echo $n; done; }
[ -n "$(out)" ] || fine "every node uses its disk"
stop $c; start $c; runs $c
[ -n "$(out)" ] || fine "every node uses its disk after a restart"
shows "node $(out) refuses the disk that its restore has filled: $(grep -o 'error="its blocks.*' $T/log$c | tail -1)"
