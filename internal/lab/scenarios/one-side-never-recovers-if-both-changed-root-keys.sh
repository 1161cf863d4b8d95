#!/usr/bin/env bash
# The servers fork two administrators, and each adds a root key on her side. The side that is given up must be able to recover.
# CONTROL=1 adds a key on one side only.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
resume() { local head; head=$(as $1 resume) && as $1 resume $head; }
export FORKGUARD_ROOT_KEY=$C/root-key
up && as alice user admin carol yes || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/other && up || exit 2
as carol root add vault $T/vault-key && echo work | as bob put - /work || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/other $C/nodes && up || exit 2
[ -n "$CONTROL" ] || as alice root add usb $T/usb-key || exit 2
as bob ls / 2>/dev/null; [ $? = 4 ] || exit 2
resume alice || exit 2
as bob recover && exit 0
[ -n "$CONTROL" ] || FORKGUARD_ROOT_KEY=$C/root-key:$C/recovery-key:$T/vault-key:$T/usb-key
resume carol
as bob recover 2>$T/err && exit 0
echo "with every root key at hand, bob cannot recover: $(head -1 $T/err)"
exit 1
