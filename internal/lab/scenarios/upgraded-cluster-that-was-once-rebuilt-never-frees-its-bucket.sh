#!/usr/bin/env bash
# A cluster with S3 was rebuilt once under c5aac43, whose records in the bucket name no cluster, and is then upgraded.
# It must go on freeing blocks. CONTROL=1 leaves the rebuild out.
# OLD names the program of c5aac43. Without it, the record only gets the name which that program gives it.
# Open bug: expected to fail.
. "$(dirname "$0")/s3.bash"
new=$FG; FG=${OLD:-$FG}
store 9000; found 0; use_store 0 9000 fs; start 0; ready 0
if [ -z "$CONTROL" ]; then
  ada mkdir /old || exit 2
  stop 0; rm -r $T/n0/data/log; start 0
  rebuilds() { "$FG" node rebuild $T/n0 0 --yes >$T/log-rebuild 2>&1; }
  within 20 rebuilds || bug "no rebuild"
  ready 0
fi
save garbage; stop 0
if [ -z "$OLD" ]; then
  for key in $(objects 9000 fs/history/); do s3 9000 $key -X DELETE; done
  s3 9000 ${key%.*} -X PUT || exit 2
fi
FG=$new; start 0; ready 0
ada rm /garbage && ada retention 4s 2>/dev/null || bug "the upgraded cluster does not work"
is_freed() { ! objects 9000 fs/blocks/ >/dev/null; }
is_over() { sleep 1; ada mkdir /$RANDOM$RANDOM; is_freed || grep -m1 'delete the object' $T/log0; }
await "the node sweeps, or refuses to" is_over
is_freed || shows "the upgraded cluster takes its own last record for another's, and frees nothing"
fine "the block is freed"
