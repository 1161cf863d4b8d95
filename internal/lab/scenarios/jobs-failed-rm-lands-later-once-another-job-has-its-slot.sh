#!/usr/bin/env bash
# A removal that got no answer is withdrawn once it is ten seconds old, unless the servers have it.
# A job's watch holds its home, and so runs its `rm -r`, which gets no answer and exits 3. The job is then paused, while the servers
# come back and the next job of the token saves its output there. Exit 0 if that output survives.
# CONTROL=1 has a device save the output, so the slot stays unused. TWIN=1 has a device and a copy of its home in place of the jobs.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /ci && echo old | as bob put - /ci/builds/old || exit 2
token=$(as bob token create --unattended /ci 2>/dev/null) || exit 2
first=(env FORKGUARD_TOKEN=$token "$FG" --home $T/job1) next=(env FORKGUARD_TOKEN=$token "$FG" --home $T/job2)
[ -z "$TWIN" ] || { cp -a $C/users/bob $T/copy; first=("$FG" --home $C/users/bob) next=("$FG" --home $T/copy); }
[ -z "$CONTROL" ] || next=("$FG" --home $C/users/carol)
"${first[@]}" watch /ci/other >/dev/null 2>$T/err & host=$!; PIDS=$host; disown
for _ in $(seq 600); do grep -q watching $T/err && break; sleep .1; done
"$FG" dev down $C; "${first[@]}" --timeout 2s rm -r /ci/builds 2>$T/rm; [ $? = 3 ] && grep -q "may still apply" $T/rm || { cat $T/rm; exit 2; }
kill -STOP $host; "$FG" dev up $C >/dev/null 2>&1
sleep 11; echo new | "${next[@]}" put - /ci/builds/new && as carol stat /ci/builds/old >/dev/null || exit 2
sleep 4; kill -CONT $host; echo later | "${first[@]}" put - /ci/later || exit 2
got=$(as carol cat /ci/builds/new 2>&1); cat $T/rm $T/err; echo "The output is now: $got"
[ "$got" = new ]
