#!/bin/bash
# On a single node, one bit flips in an old record of the log, whose effect has long been in a checkpoint.
# Later the node crashes. Saves that were acknowledged just before, whose own records are whole, must survive
# (P1), if need be after a rebuild. The control has the crash alone.
. "$(dirname "$0")/lib.bash"
# Real nodes, set up as docs/operating.md says, on loopback addresses of their own.
NET=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)); declare -A PID IP
ip() { echo ${IP[$1]:-$NET.$(($1 + 1))}; }
init() { for n; do "$FG" node init $T/n$n --addr $(ip $n):7400 >$T/name$n || exit 2; done; }
found() { init "$@"; as ada found --user ada -o $T/genesis $(for n; do cat $T/name$n; done) 2>/dev/null || exit 2; }
run() {
  local n=$1; shift; cp $T/genesis $T/n$n/genesis
  $WRAP "$FG" node run $T/n$n --listen $(ip $n):7400 --monitor $(ip $n):7401 "$@" 2>>$T/log$n &
  PID[$n]=$!; PIDS="$PIDS $!"; disown
}
start() { for n; do run $n; done; }
gone() { for _ in $(seq 600); do kill -0 ${PID[$1]} 2>/dev/null || return 0; sleep .05; done; echo "node $1 does not end"; exit 2; }
stop() { for n; do kill ${PID[$n]}; gone $n; done; }
crash() { for n; do kill -9 ${PID[$n]}; done; for n; do gone $n; done; }
metric() { curl -sm2 --noproxy '*' http://$(ip $1):7401/metrics | awk -v m=forkguard_node_$2 '$1 == m { printf "%d", $2 }'; }
isready() { curl -sfm2 --noproxy '*' -o /dev/null http://$(ip $1):7401/readyz; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep .05; done; }
ready() { for n; do within 40 isready $n || { echo "node $n is not ready"; exit 2; }; done; }
is() { [ "$(metric $1 $2)" = $3 ]; }
leader() { for n; do is $n leader 1 && echo $n && return; done; return 1; }
# add N: enrols a new node, and gives it the join line that is printed.
add() { init $1; as ada node add $(cat $T/name$1) 2>&1 | grep '^join' >>$T/n$1/node.toml || exit 2; }

trial() {
  found 0; start 0; ready 0
  for i in 1 2 3; do echo old | as ada put - /old$i || exit 2; done
  stop 0; start 0; ready 0 # which wrote a checkpoint
  echo new | as ada put - /new || exit 2
  crash 0
  first=$(ls $T/n0/data/log/*.log | head -1); at=$(($(stat -c %s $first) - 3))
  [ $1 = whole ] || printf "\\x$(printf %x $(($(od -An -tu1 -j$at -N1 $first) ^ 1)))" | dd of=$first bs=1 seek=$at conv=notrunc status=none
  start 0
  if ! within 8 isready 0; then
    echo "it does not serve: $(tail -1 $T/log0 | cut -d' ' -f3-)"
    "$FG" node rebuild $T/n0 0 --yes; within 15 isready 0 || echo "nor after a rebuild"
  fi
  as ada --timeout 10s cat /new >$T/out 2>&1; code=$?
  crash 0; [ $code = 0 ]
}
trial whole || { echo "the control failed"; exit 2; }
rm -rf $T/n0 $T/log0 $T/genesis $C
trial flipped && { echo "ok: the save survived"; exit 0; }
head -3 $T/out
echo "BUG: the node deleted the whole records behind the bad one, and a saved file is lost (exit code $code)"; exit 1
