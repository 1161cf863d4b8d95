#!/usr/bin/env bash
# Without its token, a job's folder can neither read nor write, but gives its note. With the token the job then goes on.
. "$(dirname "$0")/lib.bash"
bug() { echo "BUG: $*"; exit 1; }
job() { FORKGUARD_TOKEN=$token "$FG" --home $T/job "$@"; }
finder() { "$FG" --home $T/job/jobs/* "$@"; }
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /out && token=$(as bob token create /out) || exit 2
echo built | job put - /out/f || exit 2
for command in "cat /out/f" "ls /out" "rm /out/f" "mkdir /out/d"; do
  finder $command 2>$T/err && bug "the folder alone can run $command"
  grep -q 'does not hold its token' $T/err || bug "$command says $(cat $T/err)"
done
finder note >$T/note && as carol compare $T/note || bug "the folder gives no note"
echo again | job put - /out/f && [ "$(as carol cat /out/f)" = again ] || bug "the job cannot go on"
