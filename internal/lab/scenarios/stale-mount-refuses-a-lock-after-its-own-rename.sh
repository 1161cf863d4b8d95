#!/usr/bin/env bash
# A125, A139 and mount.md (under --stale a first lock fails with ESTALE "if another machine has taken it from its name").
# On one --stale mount, with no other machine, flock fails with ESTALE on a file that a program of the same mount has just
# replaced. So the usual "open, lock, check the inode, try again" fails. Cause: unlinked in internal/access/mount/link.go calls
# relocate, whose noteDisplaced (stale.go) takes the mount's own removal for another machine's. CONTROL=1: no --stale.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
if [ "$CONTROL" = 1 ]; then mount_as alice; else mount_as alice --stale 10s; fi
D=$T/alice/d; mkdir $D && echo one >$D/state && exec 7<$D/state && echo two >$D/new && mv $D/new $D/state || exit 2
said=$(flock 7 2>&1) && exit 0
echo "with no other machine at work, a lock failed: $said"; exit 1
