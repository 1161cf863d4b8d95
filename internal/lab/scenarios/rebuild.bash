# Sourced, in place of runbook.bash, by the scripts that rebuild a cluster.
. "$(dirname "$0")/runbook.bash"

# Each save is an entry of the log, and needs no blocks, which would be lost with their nodes.
make_dirs() { local i; for i in $(seq $2); do ada mkdir /$1$i || bug "/$1$i cannot be made"; done; }
has_dirs() { local dir; for dir; do ada ls /$dir || bug "/$dir is lost"; done; }
# All at once, so that no learner gets a vote meanwhile.
stop_together() { local n; for n; do kill ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; }
crash_together() { local n; for n; do kill -9 ${PID[$n]}; done; for n; do wait ${PID[$n]}; done; } 2>/dev/null
listens() { [ -n "$(metric $1 node_ready)" ]; }
start_and_listen() { local n; start "$@"; for n; do await "node $n runs" listens $n; done; }

# rebuild N ARG... runs the command on node N's folder, and keeps what it says in $T/said.
rebuild() {
  local n=$1 code; shift
  "$FG" node rebuild $T/n$n "$@" >$T/said 2>&1; code=$?
  cat $T/said; return $code
}
must_rebuild() { rebuild "$@" --yes || bug "the rebuild fails"; }
said() { grep -q -e "$1" $T/said || bug "the command does not say \"$1\""; }
# refuses WORDS N ARG...
refuses() { ! rebuild "${@:2}" --yes || bug "the rebuild does not refuse"; said "$1"; }

# is_left_behind N demands that the node says so in all three places.
is_left_behind() {
  await "node $1 logs that it was left behind" grep -q "left behind" $T/log$1
  await "cluster status says so" status_says "left behind"
  await "/readyz says so" sh -c "curl -sm 10 --noproxy '*' http://127.0.0.1:$((7500 + $1))/readyz | grep -q 'left behind'"
  ! is_ready $1 && ! get $1 healthz || bug "node $1 passes its checks"
}
rejoin() { "$FG" node rejoin $T/n$1 || bug "node $1 cannot rejoin"; stop $1; start $1; }

# from_page PATTERN N runs the one command in docs/operating.md that matches, for node N. DIR stands for its folder.
from_page() {
  local line=$(sed -n 's,/var/lib/forkguard,DIR,; s/^ \{4,\}sudo -u forkguard forkguard //p' "$(dirname "$0")/../../../docs/operating.md" | grep -e "$1")
  [ -n "$line" ] && [ $(wc -l <<<"$line") = 1 ] || bug "the page has no one command like \"$1\""
  line=${line/DIR/$T/n$2}
  line=${line/fg1.example.com:7400/$ADDR}
  $EXEC "$FG" ${line/\/mnt\/backup\/fg/$T/backup}
}

# give_way N... demands that each node, which has just been started, learns that it was left behind before it serves.
give_way() {
  local n
  is_told() { ! has $1 node_ready -eq 1 || bug "node $1 serves the old history"; grep -q "left behind" $T/log$1; }
  for n; do await "node $n logs that it was left behind" is_told $n; done
}
