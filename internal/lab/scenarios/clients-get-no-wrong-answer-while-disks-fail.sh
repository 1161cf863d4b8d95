#!/bin/bash
# A short run of the cluster's recorder, in which nodes lose one of their disks or one pack. Nothing may be lost or stale,
# no call may fail or stall, and every block must get its copies back (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" \
  -profile disks -only further-disk,lost-pack -time 15s
