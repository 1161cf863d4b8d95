#!/usr/bin/env bash
# As container-keeps-its-own-cover, but the mount runs in a container too. Linux lists no
# mount namespaces for it, nor for a mount that an ordinary user runs.
unshare --pid --fork --mount-proc true || exit 2
exec unshare --pid --kill-child --mount-proc bash "$(dirname "$0")/container-keeps-its-own-cover.sh" "$@"
