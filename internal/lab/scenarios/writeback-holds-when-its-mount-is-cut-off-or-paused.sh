#!/bin/bash
# The mounts' recorder cuts off and pauses a --writeback mount while it and another machine append, truncate and lock (../promises/README.md).
. "$(dirname "$0")/lib.bash"
go build -C "$(dirname "$0")/../promises/mounts" -o $T/recorder . || exit 2
TMPDIR=$T $T/recorder -program "$FG" -time 20s -seed 7 -only lapses -faults mounts
