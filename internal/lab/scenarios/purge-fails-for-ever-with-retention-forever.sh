#!/bin/bash
# History has expired once, and retention is then set to forever. After a restart, as at an upgrade, purge must not fail for ever.
# CONTROL=1: no restart.
. "$(dirname "$0")/nodes.bash"
found 0; start 0; ready 0; save first; ada retention 2s 2>/dev/null
for i in $(seq 8); do ada mkdir /d$i; sleep 1; done
ada retention forever; echo one | ada put - /one; ada rm /one
ada purge --yes /one >/dev/null || bug "the first purge fails"
[ -n "$CONTROL" ] || { stop 0; start 0; ready 0; }
echo two | ada put - /two; ada rm /two
ada purge --yes /two >/dev/null || shows "purge fails on a healthy node, and no round will ever come"
fine purged
