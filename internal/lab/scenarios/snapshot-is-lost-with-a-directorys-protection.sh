#!/usr/bin/env bash
# Once a directory's protection is removed, as it must be to move or remove that directory, every version that was saved
# under it is unreadable for good, in snapshots too: cat --at, get -r --at, log, diff, restore and purge all fail, the last
# ones for any tree around it as well. Nothing warns of that, and protecting it again does not help. Breaks B41, B42, B43 and B45.
# Cause: history.linksSince in internal/device/archive.go refuses a rule that is Removed.
# CONTROL=1 leaves the protection on.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
as alice mkdir -p /proj/keys && as alice rule set /proj/keys --writers alice --protected || exit 2
echo first | as alice put - /proj/keys/release && as alice snapshot add v1 >/dev/null && as alice rm /proj/keys/release || exit 2
[ "$(as bob cat --at v1 /proj/keys/release)" = first ] || exit 2
[ -n "${CONTROL:-}" ] || as alice rule remove /proj/keys || exit 0 # a refusal would keep the snapshot
[ "$(as alice cat --at v1 /proj/keys/release)" = first ] && exit 0
as alice restore --at v1 /proj
as alice log /proj/keys/release
as alice purge /proj/keys/release
as alice rule set /proj/keys --writers alice --protected
as alice cat --at v1 /proj/keys/release
echo "a snapshot's file can never be read again, because its directory's protection was removed"; exit 1
