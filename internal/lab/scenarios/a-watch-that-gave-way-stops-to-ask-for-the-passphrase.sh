#!/usr/bin/env bash
# "watch" is given its passphrase at a terminal. The home is then mounted and unmounted. The watch must go on with nobody there.
# CONTROL=1: there is no mount.
. "$(dirname "$0")/lib.bash"
soon() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/m && FORKGUARD_NEW_PASSPHRASE=open-sesame as bob passphrase || exit 2; MOUNTS=$T/m
mkfifo $T/keys; exec 3<>$T/keys
script -qfc "exec '$FG' --home $C/users/bob watch /" /dev/null <&3 >$T/terminal & PIDS="$PIDS $!"; disown
soon grep -qs Passphrase $T/terminal && echo open-sesame >&3 && soon grep -q watching $T/terminal || exit 2
if [ -z "$CONTROL" ]; then
  FORKGUARD_PASSPHRASE=open-sesame "$FG" --home $C/users/bob mount $T/m & mount=$!; PIDS="$PIDS $!"
  mounted_or_ended() { mountpoint -q $T/m || ! kill -0 $mount 2>/dev/null; }
  soon mounted_or_ended; kill $mount 2>/dev/null; wait $mount
fi
as alice mkdir /late || exit 2
soon grep -q /late $T/terminal && exit 0
cat $T/terminal; echo; echo "BUG: the watch has stopped"; exit 1
