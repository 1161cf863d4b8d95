#!/usr/bin/env bash
# Hostile servers alter what jobs read, and then fork them. An unattended job succeeds, but its note stops a colleague. A countersigned one fails.
. "$(dirname "$0")/lib.bash"
exits() { local want=$1; shift; "$@"; local code=$?; [[ $code == $want ]] || { echo "BUG: $* exits with $code, and not $want"; exit 1; }; }
job() { local name=$1; shift; FORKGUARD_TOKEN=$token "$FG" --home $T/$name "$@"; }
"$FG" dev up $C --nodes 3 --hostile >/dev/null 2>&1 || exit 2
echo built >$T/file; keyed /out || exit 2
strict=$(as bob token create --countersigned /out) && token=$(as bob token create --unattended /out) || exit 2
exits 0 job honest put $T/file /out/f
alices=$(as alice token create --unattended /out) && "$FG" dev attack $C corrupt alice || exit 2
token=$alices exits 4 job altered cat /out/f

"$FG" dev attack $C fork bob || exit 2
exits 0 job forked put $T/file /out/g
token=$strict exits 3 job strict --timeout 2s cat /out/f
for _ in 1 2 3 4 5 6 7 8 9; do exits 1 as carol cat /out/g; done
job forked note >$T/note || exit 2
cp -a $C/users/carol $T/offline
exits 4 as carol compare $T/note
"$FG" dev down $C
exits '[45]' "$FG" --home $T/offline --timeout 1s compare $T/note
