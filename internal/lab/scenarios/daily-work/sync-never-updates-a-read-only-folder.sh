#!/bin/bash
# docs/sync.md: "Whatever was made, changed or deleted on one side since the last sync is done on the other", and
# "Files, symlinks and directories are synced, with their permissions."
# A folder of mode 555, as Go's module cache and unpacked archives have, is sent. Its owner, who is not root, then
# never gets a colleague's change in it, and every sync exits with 1. `get -r` updates the same folder.
# Cause: internal/access/synced does not lend a directory's owner the right to write, as get does. It avoids the
# case only for the directories that it makes, by giving them 755 (synced.go:253).
# CONTROL=1: the folder has mode 755.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team bob
mkdir -p work/team/vendor; echo one >work/team/vendor/file
[ -n "$CONTROL" ] || chmod 555 work/team/vendor
cp "$FG" work/forkguard; mv users/bob work/home; chown -R 65534:65534 work; chmod 711 $T
bob() { timeout 100 setpriv --reuid=65534 --regid=65534 --clear-groups work/forkguard --home $T/work/home "$@"; }
must bob sync $T/work/team /team
echo two | must as ada put - /team/vendor/file
bob sync $T/work/team /team 2>sync.log
[ "$(cat work/team/vendor/file)" = two ] || bug "the colleague's edit never arrives: $(head -1 sync.log | sed "s|$T/||")"
echo "the edit has arrived"
