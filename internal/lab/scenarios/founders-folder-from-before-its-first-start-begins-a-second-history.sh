#!/bin/bash
# A founder's whole folder is copied before its first start, and is put back after it has worked. It must not serve an empty file system.
. "$(dirname "$0")/nodes.bash"
found 0; cp -a $T/n0 $T/unused
start 0; ready 0; save first; stop 0
mv $T/n0 $T/used; mv $T/unused $T/n0; start 0
! within 30 is_ready 0 || shows "the node has begun a second history"
status_says "restore a backup" || shows "the node does not say what it waits for"
stop 0; rm -r $T/n0; mv $T/used $T/n0
! "$FG" node begin $T/n0 || shows "a node that has worked is told to begin"
start 0; ready 0; all_is_there
fine "it waits for its data"
