#!/usr/bin/env bash
# S3 is turned on, one node at a time, while a user saves. Each node must become ready, all blocks must leave the disks, and nothing may be lost.
. "$(dirname "$0")/s3.bash"
nodes="0 1 2 3"
found $nodes; start $nodes; ready $nodes
small_files 400; head -c 8M /dev/urandom >$T/files/large
ada put -r $T/files /files || bug "put fails"
mkdir $T/later
(while [ ! -e $T/stop ]; do
  name=$((++count)); head -c $((count % 8 ? 3000 : 300000)) /dev/urandom >$T/next
  ada put $T/next /files/later$name 2>>$T/refused && mv $T/next $T/later/later$name
  sleep .1
done) & writer=$!; PIDS="$PIDS $!"
store 9000
for n in $nodes; do
  stop $n; use_store $n 9000 team; start $n
  within 90 is_ready $n || shows "node $n is not ready 90 s after it was given S3"
done
touch $T/stop; wait $writer
for n in $nodes; do within 90 has $n node_blocks -eq 0 || shows "node $n keeps $(metric $n node_blocks) blocks on its disk"; done
mv $T/later/* $T/files || bug "nothing was saved meanwhile"
[ $(unreadable) = 0 ] || shows "confirmed files cannot be read: $(head -n 1 $T/errors)"
fine "the switch has ended after $SECONDS s"
