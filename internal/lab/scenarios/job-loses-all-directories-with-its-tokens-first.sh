#!/usr/bin/env bash
# A token is for two private directories. When its maker loses the first, his jobs still work in the second. CONTROL=1 names the
# two directories in the other order.
. "$(dirname "$0")/lib.bash"
keyed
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
