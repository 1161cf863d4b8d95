#!/usr/bin/env bash
# As killed-mount-waits-for-its-own-stat, where /bin/sh cannot be started.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
mount --bind /dev/null /bin/sh || exit 2
exec bash "$(dirname "$0")/killed-mount-waits-for-its-own-stat.sh" "$1" 5
