#!/bin/bash
# A short run of the cluster's recorder, in which two users edit a large file in place (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" -profile images -only edit-image -time 5s
