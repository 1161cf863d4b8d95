#!/usr/bin/env bash
# /team is for a group, and /team/out has readers of its own. Once Bob is out of the group, the jobs of his token for /team/out
# can neither read nor write there, as he cannot. CONTROL=1 takes him out of the readers of /team/out too.
. "$(dirname "$0")/lib.bash"
keyed
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
inner=everyone; [ -n "$CONTROL" ] && inner=@team
as alice group add team alice bob carol && as alice mkdir /team && as alice rule set /team --readers @team || exit 2
as alice mkdir /team/out && as alice rule set /team/out --readers $inner || exit 2
TOKEN=$(as bob token create /team/out) || exit 2
job() { FORKGUARD_TOKEN=$TOKEN "$FG" --home $(mktemp -d $T/job.XXXX) "$@"; }
echo before | job put - /team/out/x || exit 2
as alice group remove team bob || exit 2
echo "carol's" | as carol put - /team/out/new || exit 2
as bob cat /team/out/new && exit 2
echo "bob's" | as bob put - /team/out/new && exit 2
got=$(job cat /team/out/new)
echo "the job's" | job put - /team/out/new
now=$(as carol cat /team/out/new) || exit 2
[ -z "$got" ] && [ "$now" = "carol's" ] && exit 0
echo "bob is refused, but his token's job read \"$got\", and the file is now \"$now\""
exit 1
