#!/usr/bin/env bash
# An unattended job is forked, and a colleague's history goes on. Its note should give her "forked" with no server, but gives
# "unproven". See journal/an-unattended-jobs-note.md. a-forked-job-is-never-called-consistent demands what does hold.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
job() { FORKGUARD_TOKEN=$token "$FG" --home $T/job "$@"; }
"$FG" dev up $C --nodes 1 --hostile >/dev/null 2>&1 || exit 2
as bob mkdir /out && token=$(as bob token create --unattended /out) && "$FG" dev attack $C fork bob || exit 2
echo built | job put - /out/f && job note >$T/note || exit 2
for i in $(seq 30); do echo $i | as carol put - /other && as alice cat /other >/dev/null || exit 2; done
"$FG" dev down $C
as carol --timeout 1s compare $T/note
case $? in
  4) exit 0 ;;
  5) echo "across a real fork, an unattended job's note is only unproven"; exit 1 ;;
esac
exit 2
