#!/bin/bash
# Two short runs of the mounts' recorder: ten programs work on five mounts while those and the nodes fail. Nothing may be lost,
# stale or applied twice, and no call may fail without cause (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/mounts" -o $T/recorder . || exit 2
record() { TMPDIR=$T $T/recorder -program "$FG" -time 15s -seed 385359 -only $1; }
# They are apart because a mount with --stale keeps no view while its own device is busy saving.
record registers,order && record appends,token
