#!/bin/bash
# Short runs of the cluster's recorder: three users edit the same files in synced folders while their syncs are killed and
# nodes fail, and then folders meet a fork (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/cluster" -o $T/recorder . || exit 2
record() { PATH=$PATH:/usr/sbin:/sbin TMPDIR=$T unshare --net --mount $T/recorder -program "$FG" "$@"; }
record -profile folders -time 5s && record -profile hostile -only fork -time 15s
