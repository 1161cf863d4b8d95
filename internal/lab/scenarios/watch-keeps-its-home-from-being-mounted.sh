#!/bin/bash
# "watch", "web" and "cache serve" run on one home, which is then mounted and unmounted, twice. That must work, and they must
# go on throughout: at the same addresses, and with each change printed once.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && mkdir $T/m && as alice mkdir /d && as alice cache create /cache --writers alice >/dev/null 2>&1 || exit 2; MOUNTS=$T/m
await() { for _ in $(seq 1200); do "$@" && return; sleep .1; done; echo "waited in vain for: $*"; tail $T/*.err; exit 1; }
start() { "$FG" --home $C/users/alice "$@" >$T/$1.out 2>$T/$1.err & PIDS="$PIDS $!"; }
start watch /d; disown; await grep -qs watching $T/watch.err
start web; disown; await test -s $T/web.out
start cache serve /cache; disown; await test -s $T/cache.out
(while [ ! -e $T/stop ]; do as bob mkdir /d/$((++i)) || exit; done) & WRITER=$!; PIDS="$PIDS $!"
answers() { curl -s --noproxy '*' -o /dev/null -w '%{http_code}' "$1"; }
all_serve() { [ "$(answers "$(cat $T/web.out)") $(answers "$(cat $T/cache.out)/missing")" = "200 404" ]; }
mounted_or_ended() { mountpoint -q $T/m || ! kill -0 $MOUNT 2>/dev/null; }
for _ in 1 2; do
  start mount $T/m; MOUNT=$!; await mounted_or_ended
  mountpoint -q $T/m || { cat $T/mount.err; exit 1; }
  await all_serve
  kill $MOUNT; wait $MOUNT
  await all_serve
done
touch $T/stop; wait $WRITER && as bob mkdir /d/last || exit 2
await grep -q /d/last $T/watch.out
diff <(cut -f5 $T/watch.out | cut -d/ -f3 | sort) <(as bob ls /d | tr -d / | sort) || exit 1
