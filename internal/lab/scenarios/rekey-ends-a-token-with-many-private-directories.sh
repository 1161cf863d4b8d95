#!/usr/bin/env bash
# A token is for /build, below which 48 directories have readers of their own, so its keys take two pages. Its jobs go on after a
# "rekey", in each of them. CONTROL=1 makes 47 such directories.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
n=48; [ -n "$CONTROL" ] && n=47
keyed /build || exit 2
for i in $(seq $n); do
  as alice mkdir /build/team$i && as alice rule set /build/team$i --readers everyone >/dev/null || exit 2
done
TOKEN=$(as bob token create /build) || exit 2
job() { FORKGUARD_TOKEN=$TOKEN "$FG" --home $(mktemp -d $T/job.XXXX) "$@"; }
echo hello | job put - /build/x && [ "$(job cat /build/x)" = hello ] || exit 2
as alice rekey || exit 2
[ "$(job cat /build/x 2>$T/err)" = hello ] && job get -r /build $T/all 2>$T/err && job mkdir /build/team$n/d 2>$T/err && exit 0
as alice rekey || exit 2
job cat /build/x; echo "after a second rekey: exit $?"
as bob token list
echo "after a rekey, the jobs of a token that still works fail: $(cat $T/err)"
exit 1
