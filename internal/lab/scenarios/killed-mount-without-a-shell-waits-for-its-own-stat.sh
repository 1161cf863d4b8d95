#!/usr/bin/env bash
# As killed-mount-waits-for-its-own-stat and killed-mount-hangs-on-its-own-guest, where /bin/sh cannot be started.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"
mount --bind /dev/null /bin/sh || exit 2
bash "$(dirname "$0")/killed-mount-waits-for-its-own-stat.sh" "$1" || exit
exec bash "$(dirname "$0")/killed-mount-hangs-on-its-own-guest.sh" "$1"
