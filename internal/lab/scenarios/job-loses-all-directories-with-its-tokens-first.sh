#!/usr/bin/env bash
# A token is for two private directories. Its maker is taken out of the readers of the first. He still works in the
# second, but his jobs are refused there too: "not a reader of this directory".
# Breaks docs/tokens.md ("a job may do whatever the token's maker may do at that moment") and A109.
# Cause: client/job.go, zoneOnTheWay, needs the newest keys of the token's first directory as a stand-in for the root's.
# CONTROL=1 names the two directories in the other order.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice group add release bob carol && as alice mkdir /keys && as alice mkdir /out || exit 2
as alice rule set /keys --readers @release && as alice rule set /out --readers bob || exit 2
dirs="/keys /out"; [ -n "$CONTROL" ] && dirs="/out /keys"
TOKEN=$(as bob token create $dirs) || exit 2
job() { FORKGUARD_TOKEN=$TOKEN "$FG" --home $(mktemp -d $T/job.XXXX) "$@"; }
echo hello | job put - /out/x || exit 2
as alice group remove release bob || exit 2
[ "$(as bob cat /out/x)" = hello ] || exit 2
[ "$(job cat /out/x 2>$T/err)" = hello ] && exit 0
echo "bob reads /out/x, but his token's job cannot: $(cat $T/err)"
exit 1
