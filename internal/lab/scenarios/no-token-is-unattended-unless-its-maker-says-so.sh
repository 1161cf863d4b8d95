#!/usr/bin/env bash
# Servers can give an unattended job a branch of its own, so with no listeners "token create" refuses to choose that kind.
# Of the kinds that it names, one fails on such a branch, and the other leaves a note that shows the fork.
# See journal/two-kinds-of-token.md.
. "$(dirname "$0")/lib.bash"
bug() { echo "$*"; exit 1; }
"$FG" dev up $C --nodes 1 --hostile >/dev/null 2>&1 && keyed /out || exit 2
token=$(as bob token create /out 2>$T/err) && bug "a token was made, of a kind that nobody chose"
[ -z "$token$(as bob token list)" ] || bug "the refusal left a token"
for way in "listener add" --countersigned --unattended "settings unattended-tokens yes"; do
  grep -qe "$way" $T/err || bug "the refusal does not name $way: $(cat $T/err)"
done

strict=$(as bob token create --countersigned /out) || bug "--countersigned is refused"
as bob settings unattended-tokens yes && token=$(as bob token create /out 2>$T/err) && grep -q "is unattended" $T/err || bug "the setting does not work"
as bob settings unattended-tokens no && as bob token create /out 2>/dev/null && bug "the setting cannot be taken back"

"$FG" dev attack $C fork bob || exit 2
echo built | FORKGUARD_TOKEN=$strict "$FG" --home $T/strict --timeout 3s put - /out/f && bug "a countersigned job has succeeded on a branch of its own"
echo built | FORKGUARD_TOKEN=$token "$FG" --home $T/job put - /out/g || exit 2
listing=$(as carol ls /out) && [ -z "$listing" ] && "$FG" --home $T/job/jobs/* note >$T/note || exit 2
as carol compare $T/note
[ $? = 4 ] || bug "the unattended job's note does not show its fork"
