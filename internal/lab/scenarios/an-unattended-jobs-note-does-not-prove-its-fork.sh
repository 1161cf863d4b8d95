#!/usr/bin/env bash
# An unattended job is forked, and a colleague is away while the history goes on. With no server, its note must give her "forked",
# and her note must then give it the same. The note of a job that was not forked must give "consistent".
. "$(dirname "$0")/lib.bash"
job() { local name=$1; shift; FORKGUARD_TOKEN=$token "$FG" --home $T/$name "$@"; }
exits() { local want=$1; shift; "$@"; local code=$?; [[ $code == $want ]] || { echo "BUG: $* exits with $code, and not $want"; exit 1; }; }
"$FG" dev up $C --nodes 1 --hostile >/dev/null 2>&1 || exit 2
keyed /out && token=$(as bob token create --unattended /out) || exit 2
echo built | job honest put - /out/f && job honest note >$T/honest.note || exit 2
"$FG" dev attack $C fork bob || exit 2
echo built | job forked put - /out/g && job forked note >$T/forked.note || exit 2
echo built | job second put - /out/h && job second note >$T/second.note || exit 2
for i in $(seq 40); do echo $i | as alice put - /other || exit 2; done
for i in $(seq 30); do echo $i | as carol put - /other && as alice cat /other >/dev/null || exit 2; done
"$FG" dev down $C
exits 0 as carol --timeout 1s compare $T/honest.note
exits 4 as carol --timeout 1s compare $T/forked.note
exits 4 as carol --timeout 1s compare $T/second.note
as carol --timeout 1s note >$T/carol.note
exits 4 job second --timeout 1s compare $T/carol.note
exits 4 job forked --timeout 1s compare $T/carol.note
