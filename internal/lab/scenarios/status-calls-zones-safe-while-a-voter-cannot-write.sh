#!/usr/bin/env bash
# Three nodes in three zones. Something fills node 2's disk, so it cannot write its log. "cluster status" and "cluster lost"
# must then not say that any zone can be lost. CONTROL=1 leaves the disk alone.
. "$(dirname "$0")/nodes.bash"
zones=(a b c)
init() { local n; for n; do "$FG" node init $T/n$n --addr 127.0.0.1:$((7400 + n)) --zone ${zones[n]} >$T/name$n || exit 2; done; }
found 0 1 2
mkdir -p $T/n2/data; mount -t tmpfs -o size=200m none $T/n2/data || exit 2; MOUNTS=$T/n2/data
start 0 1 2; ready 0 1 2; save first
[ -n "$CONTROL" ] || dd if=/dev/zero of=$T/n2/data/junk bs=1M 2>/dev/null
# Ordinary small saves use up the part of the log that is allocated ahead.
for i in $(seq 1000); do
  head -c 20000 /dev/urandom | ada put - /small$i || bug "a save fails"
  [ $((i % 50)) != 0 ] || is_ready 2 || break
done
[ -n "$CONTROL" ] || ! is_ready 2 || bug "node 2 still works"
sleep 30
ada cluster lost 2>&1 | grep -q "any one can be lost" && status_says "any one can be lost" || fine "the risk is reported"
ada cluster status; stop 0
as ada --timeout 45s ls /first >/dev/null || shows "status said that any zone can be lost, but without zone a nothing can be read"
fine "the cluster goes on without zone a"
