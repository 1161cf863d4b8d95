#!/bin/bash
# A founder's whole folder is copied before its first start, and is put back after it has worked. It must not serve an empty file system.
# Open bug: expected to fail.
. "$(dirname "$0")/nodes.bash"
found 0; cp -a $T/n0 $T/unused
start 0; ready 0; save first; stop 0
rm -r $T/n0; mv $T/unused $T/n0; start 0
! within 30 is_ready 0 || shows "the node has begun a second history"
fine "it waits for its data"
