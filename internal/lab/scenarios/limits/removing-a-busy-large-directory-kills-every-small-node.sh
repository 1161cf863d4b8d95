#!/usr/bin/env bash
# A node keeps within its memory, and removals go on. `rm -r` of a large directory in which anything has changed
# since the last checkpoint, one to three seconds ago, has every node copy all of its entries into memory, several times over
# (internal/server/ledger/undo/undo.go:129, `isEmptied` needs `!hasChanged`; lines 136 to 149 and `end` then gather the leaves).
# All nodes do that at once, and again at each start, since the removal is in the log and no checkpoint has it.
# So under a real limit the whole cluster is killed, and stays down. Here a loop kills a node that is a quarter over its limit.
# CONTROL=1 stops the directory's writers ten seconds before the removal.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
. "$(dirname "$0")/lib.bash"
budget 256
"$FG" dev up $C --nodes 3 >/dev/null 2>&1 || broken "no cluster"
stay bob carol
fill alice /logs 600000 0
echo kept | as alice put - /kept || broken "no save"
sleep 8
killer() {
  while sleep .05; do
    for n in 0 1 2; do
      p=$(cat $C/nodes/$n/pid); held=$(awk '/RssAnon/ { print int($2 / 1024) }' /proc/$p/status)
      [ "${held:-0}" -gt $((CAP * 5 / 4)) ] && ours $p && kill -9 $p && echo "node $n was killed at $held MiB" >>$T/killed && sleep .1
    done
  done
}
: >$T/killed; killer 2>/dev/null & PIDS="$PIDS $!"; disown
sleep 2; [ ! -s $T/killed ] || broken "the nodes were over their limit beforehand"
for user in bob carol; do (for i in $(seq 2000); do as $user mkdir /logs/$user-$i && [ ! -e $T/stop ] || break; done) 2>/dev/null & PIDS="$PIDS $!"; disown; done
sleep 2
[ -z "$CONTROL" ] || { touch $T/stop; sleep 10; }
as alice rm -r /logs || broken "no removal"
sleep 12
[ -s $T/killed ] || { [ "$(as alice cat /kept)" = kept ] || broken "no read"; fine "the nodes kept within their memory"; }
for start in 1 2 3; do "$FG" dev up $C --only 0,1,2 >/dev/null 2>&1; sleep 15; done # as systemd would
cat $T/killed
as alice --timeout 10s cat /kept && now="it works again" || now="it still answers nothing after three restarts"
shows "one rm -r took nodes of $CAP MiB past their memory $(wc -l <$T/killed) times; $now"
