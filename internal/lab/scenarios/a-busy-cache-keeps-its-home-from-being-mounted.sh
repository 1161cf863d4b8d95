#!/bin/bash
# Uploads of a second each overlap at "cache serve", as in any parallel build. Its home must still be mountable.
# CONTROL=1 sends none. See journal/bugs/a-mount-cut-off-a-caches-requests.md.
. "$(dirname "$0")/two.bash"
as alice cache create /cache --writers bob >/dev/null || exit 2
"$FG" --home $C/users/bob cache serve /cache >$T/url 2>$T/err & PIDS="$PIDS $!"; disown
for _ in $(seq 300); do [ -s $T/url ] && break; sleep .1; done
url=$(cat $T/url); mkdir $T/bob; MOUNTS=$T/bob
if [ -z "${CONTROL:-}" ]; then
  for i in $(seq 100); do { echo a; sleep 1; echo b; } | curl -s --noproxy '*' -m 5 -o /dev/null -T - $url/key$i && touch $T/busy 2>/dev/null & sleep .4; done & PIDS="$PIDS $!"; disown
  for _ in $(seq 100); do [ -e $T/busy ] && break; sleep .1; done
fi
"$FG" --home $C/users/bob --timeout 5s mount $T/bob 2>$T/bob.log & mount=$!; PIDS="$PIDS $!"; disown
until mountpoint -q $T/bob; do kill -0 $mount 2>/dev/null || shows "$(cat $T/bob.log)"; sleep .1; done
