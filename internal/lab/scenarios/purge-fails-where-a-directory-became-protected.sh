#!/usr/bin/env bash
# A directory must be empty to become protected, so its file is removed and saved again afterwards. From then on "purge" of
# that path always fails, and erases neither the version from before nor those saved under the protection, which any reader
# can still fetch. Breaks B70 and B72. Cause: PlanPurge (client/purge.go, purgesearch.go) gives up when the path's log meets
# ErrUnprotected, from Device.Trace in internal/device/history.go.
# CONTROL=1 has no file at that path before the protection.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && as alice mkdir /keys || exit 2
[ -n "${CONTROL:-}" ] || { echo old | as alice put - /keys/release && as alice rm /keys/release; } || exit 2
as alice rule set /keys --writers alice --protected && echo leaked | as alice put - /keys/release || exit 2
as alice snapshot add then >/dev/null && as alice rm /keys/release && [ "$(as bob cat --at then /keys/release)" = leaked ] || exit 2
as alice purge --yes /keys/release
[ "$(as carol cat --at then /keys/release)" = leaked ] || exit 0
echo "a leaked file in a protected directory cannot be purged, because its path held a file before the protection"; exit 1
