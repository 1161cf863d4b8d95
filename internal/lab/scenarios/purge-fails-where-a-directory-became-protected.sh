#!/usr/bin/env bash
# "purge" works on a path in a protected directory that also held a file before the protection. B70 and B72.
# CONTROL=1 has no file at that path before the protection.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /keys || exit 2
[ -n "${CONTROL:-}" ] || { echo old | as alice put - /keys/release && as alice rm /keys/release; } || exit 2
as alice rule set /keys --writers alice --protected && echo leaked | as alice put - /keys/release || exit 2
as alice snapshot add then >/dev/null && as alice rm /keys/release && [ "$(as bob cat --at then /keys/release)" = leaked ] || exit 2
as alice purge --yes /keys/release
[ "$(as carol cat --at then /keys/release)" = leaked ] || exit 0
echo "a leaked file in a protected directory cannot be purged, because its path held a file before the protection"; exit 1
