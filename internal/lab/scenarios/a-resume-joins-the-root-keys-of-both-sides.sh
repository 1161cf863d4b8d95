#!/usr/bin/env bash
# On the side of a fork that is given up, Carol replaces the key "root" and adds one called "usb". On the other side, the recovery key
# adds another "usb", and the old "root" adds "planted". Bob must not recover while those two keys have power there. Carol's resume
# must take it from them, and keep the other four.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
resume() { local head; head=$(as $1 resume) && as $1 resume $head; }
by() { local FORKGUARD_ROOT_KEY=$1; export FORKGUARD_ROOT_KEY; shift; "$@"; }
up && as alice user admin carol yes && echo old | as alice put - /old || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/other && up || exit 2
export FORKGUARD_ROOT_KEY=$C/recovery-key
as carol root replace root $T/new-root && as carol root add usb $T/carols-usb && echo work | as bob put - /work || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/other $C/nodes && up || exit 2
as alice root add usb $T/alices-usb && by $C/root-key as alice root add planted $T/planted || exit 2
as bob ls / 2>/dev/null; [ $? = 4 ] || exit 2
resume alice || exit 2
as bob recover 2>&1 | grep 'the root key "root" has been replaced' || { echo "Bob does not object to the old key"; exit 1; }
resume carol 2>$T/said || { cat $T/said; echo "Carol cannot resume"; exit 1; }
grep -q 'now: planted (.*) is a root key' $T/said || { cat $T/said; echo "she is not told of the other side's keys"; exit 1; }
as bob recover --save-again && [ "$(as alice cat /work)" = work ] || { echo "Bob cannot recover"; exit 1; }
for key in $C/root-key $T/planted; do
  ! by $key as alice user admin bob yes >/dev/null || { echo "$key still signs"; exit 1; }
done
for key in $C/recovery-key $T/new-root $T/carols-usb $T/alices-usb; do
  by $key as alice user admin bob yes && as alice user admin bob no || { echo "$key no longer signs"; exit 1; }
done
[ "$(as bob cat /old)" = old ] && as bob note | as carol compare - || exit 1
