#!/bin/bash
# Zone b dies while the only administrator is saving, just after the nodes have probed it. She must still be able to drop the zones.
# CONTROL=1: she is idle when it does.
. "$(dirname "$0")/zones.bash"
two_zones a a b; enrol bob; save first
# Her saves follow each other closely. Zone b is paused until one of them is in the history, and yet has no answer.
if [ -z "$CONTROL" ]; then
  mount_as ada; mount=${PIDS##* }
  python3 -c 'import os, sys
for i in range(10**6): os.mkdir(f"{sys.argv[1]}/{i}"); print(i, flush=True)' $T/ada >$T/made 2>/dev/null & PIDS="$PIDS $!"
  is_caught() {
    sleep .3; kill -STOP ${PID[2]}; sleep 1
    as bob --timeout 3s ls /$(wc -l <$T/made) 2>/dev/null || { kill -CONT ${PID[2]}; false; }
  }
  await "a save is caught in the middle" is_caught
  kill -9 $mount; sleep 1
fi
crash 2
as ada --timeout 15s node zone =0,1,2 || bug "the zones cannot be dropped"
save second; all_is_there
