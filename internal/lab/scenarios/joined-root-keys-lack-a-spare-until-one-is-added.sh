#!/usr/bin/env bash
# One side of a fork replaces the key "root", and the other the key "recovery". The resume that joins them must leave a key to spare,
# as root-keys.md promises. CONTROL=1: only one side changes a key.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
by() { local FORKGUARD_ROOT_KEY=$1; export FORKGUARD_ROOT_KEY; shift; "$@"; }
up && by $C/root-key as alice user admin carol yes || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/other && up || exit 2
by $C/recovery-key as carol root replace root $T/new-root || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/other $C/nodes && up || exit 2
keys=$C/root-key:$C/recovery-key:$T/new-root
[ -n "$CONTROL" ] || { by $C/root-key as alice root replace recovery $T/new-recovery && keys=$keys:$T/new-recovery; } || exit 2
by $keys as carol resume $(as carol resume) 2>$T/said || { cat $T/said; exit 1; }
as alice root list >$T/list 2>&1 || exit 2
[ $(($(wc -l <$T/list) - 2)) -gt $(awk '/must sign/ { print $1 }' $T/list) ] && exit 0
cat $T/list; shows "losing one root key now loses them all"
