#!/usr/bin/env bash
# Without its token, a job's folder can neither read nor write, but shows its head, and gives and compares notes.
# It leaves alone a log of deferred changes, which it cannot decrypt. With the token the job then goes on.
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
diff <(job status | grep -E '^(epochs|head)') <(finder status | grep -E '^(epochs|head)') || bug "status shows a false head"
for i in $(seq 70); do echo $i | as alice put - /other || exit 2; done
as alice note >$T/note || exit 2
finder compare $T/note
[[ $? == [05] ]] || bug "compare gives no verdict"
log=$(echo $T/job/jobs/*)/deferred
printf "forkguard deferred changes 1\nunder the job's key" >$log
finder ls /out
grep -q "job's key" $log && rm $log || bug "a look has emptied the log of deferred changes"
echo again | job put - /out/f && [ "$(as carol cat /out/f)" = again ] || bug "the job cannot go on"
