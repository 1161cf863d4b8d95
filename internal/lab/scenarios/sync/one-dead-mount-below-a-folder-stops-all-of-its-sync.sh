#!/usr/bin/env bash
# What is excluded is left alone, and another disk below the folder is named and skipped while the rest is synced.
# A FUSE mount below Bob's folder, which he excludes, loses its process. No sync saves or fetches anything from then on, and the error names
# only the folder itself. While that process is merely stopped, the sync hangs. "put -r" with the same exclusion works in both cases.
# CONTROL=1: the mount stays alive.
. "$(dirname "$0")/disk.bash"; up
F=$T/folder; mkdir -p $F/mnt && echo one >$F/plan && as bob sync --exclude /mnt $F /team || exit 2
background carol $T/mount.log mount $F/mnt; MOUNTS=$F/mnt
await 20 mountpoint -q $F/mnt || exit 2
[ -n "$CONTROL" ] || kill -9 $LAST
sleep 2; echo two >$F/plan
timeout -s KILL 60 "$FG" --home $C/users/bob sync -v --exclude /mnt $F /team; code=$?
[ "$(as alice cat /team/plan)" = two ] || wrong "the sync exited with $code, and has not sent an edit beside the excluded mount"
