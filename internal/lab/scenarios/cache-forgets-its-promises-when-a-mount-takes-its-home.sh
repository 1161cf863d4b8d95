#!/bin/bash
# Bazel has had a hit on an action. The home is then mounted, and "cache serve" goes on. It must still serve the
# action's output after that is evicted. So must it for a hit under the mount, once that has been killed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null && as alice cache create /cache --writers bob >/dev/null || exit 2
serve() {
  "$FG" --home $C/users/$1 --timeout 2m cache serve /cache >$T/$1.url 2>$T/$1.err & PIDS="$PIDS $!"; disown
  for _ in $(seq 1200); do [ -s $T/$1.url ] && return; sleep .1; done; exit 2
}
serve bob; serve carol; ci=$(cat $T/bob.url); dev=$(cat $T/carol.url)
code() { curl -s --noproxy '*' -m 120 -o /dev/null -w '%{http_code}' "$@"; }
# promise NAME: prints the hash of an output that a hit has promised, and that has then been evicted.
promise() {
  printf $1 >$T/blob; local blob=$(sha256sum <$T/blob | cut -c-64) action=$(echo $1 | sha256sum | cut -c-64)
  printf '\x12\x49\x0a\x01o\x12\x44\x0a\x40%s\x10\x06' $blob >$T/result # an ActionResult with one output file
  [ "$(code -T $T/blob ${ci%/}/cas/$blob)$(code -T $T/result ${ci%/}/ac/$action)$(code ${dev%/}/ac/$action)" = 200200200 ] &&
    as bob rm /cache/cache-entries/cas%2F$blob && echo $blob
}
served() { [ "$(code ${dev%/}/cas/$1)" = 200 ] || { echo "a promised output is not served $2"; cat $T/carol.err; exit 1; }; }
before=$(promise before) || exit 2
mount_as carol
served $before "under the mount"
during=$(promise during) || exit 2
kill -9 ${PIDS##* }; while [ -e /proc/${PIDS##* } ]; do sleep .05; done
served $before "after the mount"
served $during "after the mount that promised it"
