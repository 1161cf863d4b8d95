#!/bin/bash
# A short run of the cluster's recorder, in which callers race to add lines through gateways, with conditions and locks (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" -profile gateways -time 5s
