#!/usr/bin/env bash
# A token is for /build, below which 48 directories have readers of their own. Its jobs work. An administrator runs
# "rekey", which succeeds with no warning. From then on every job waits 15 s and fails, even for a file in /build
# itself, while "token list" shows the token as working. A further rekey does not mend it.
# Breaks A109 and docs/tokens.md ("gives the new ones to each token that still works, and its jobs go on").
# Cause: client/tokenkeys.go, sendTokenKeys, silently keeps only the newest format.MaxTokenKeys (48) keys. The one
# that it drops is the oldest: that of the zone on the way to all others. "token create" has no such limit.
# CONTROL=1 makes 47 such directories. It also passes if "token create" refuses the token.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
n=48; [ -n "$CONTROL" ] && n=47
as alice mkdir /build || exit 2
for i in $(seq $n); do
  as alice mkdir /build/team$i && as alice rule set /build/team$i --readers everyone >/dev/null || exit 2
done
TOKEN=$(as bob token create /build) || { echo "the token is refused at once"; exit 0; }
job() { FORKGUARD_TOKEN=$TOKEN "$FG" --home $(mktemp -d $T/job.XXXX) "$@"; }
echo hello | job put - /build/x && [ "$(job cat /build/x)" = hello ] || exit 2
as alice rekey || exit 2
[ "$(job cat /build/x 2>$T/err)" = hello ] && exit 0
as alice rekey || exit 2
job cat /build/x; echo "after a second rekey: exit $?"
as bob token list
echo "after a rekey, the jobs of a token that still works fail: $(cat $T/err)"
exit 1
