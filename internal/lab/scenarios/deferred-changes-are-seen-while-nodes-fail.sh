#!/bin/bash
# A short run of the cluster's recorder, in which a visitor looks at what a holder has deferred (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" -profile deferred -time 5s
