#!/bin/bash
# A short run of the cluster's recorder: ten clients work while nodes are killed, paused and cut off. Nothing may be lost, stale
# or applied twice, and no call may fail or stall (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" \
  -profile three -only kill,pause,cut,kill-all -time 15s
