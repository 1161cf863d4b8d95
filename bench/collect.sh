#!/usr/bin/env bash
# What garbage collection costs, and what it frees. Needs forkguard and jq.
#
#   bench/collect.sh waits [ARGS...]   p99 with and without collection, in turn
#   bench/collect.sh space [PERIOD]    node 0's disk under steady overwriting
#   bench/collect.sh growth [ARGS...]  each node's memory and disk, by the minute, on a tree that keeps its size; then a restart
#
# ARGS go to "forkguard dev load". For waits and growth, NODES is the size of the cluster (3). For growth, RETENTION is the period (10min).
set -euo pipefail
mode=$1; shift
dir=$(mktemp -d)
trap 'forkguard dev down "$dir/c" 2>/dev/null; rm -rf "$dir"' EXIT

start() { # with this many nodes, and this retention
  forkguard dev up "$dir/c" --nodes "$1" --users admin,other >/dev/null 2>&1
  forkguard --home "$dir/c/users/admin" retention "$2"
}

waits() {
  for retention in forever 6s forever 6s forever 6s; do
    start "${NODES:-3}" $retention
    forkguard dev load --cluster "$dir/c" --generate peak --quick-check --json "$@" 2>"$dir/err" |
      jq -r --arg r $retention \
        '"retention \($r): read \(.read.p50_ms) / \(.read.p99_ms) ms, save \(.save.p50_ms) / \(.save.p99_ms) ms, failed \(.failed), wrong \(.wrong), lost \(.lost)"' ||
      tail -3 "$dir/err"
    echo "  $(cat "$dir"/c/nodes/*/log | grep -c 'collected garbage') rounds"
    forkguard dev down "$dir/c" 2>/dev/null
    rm -rf "$dir/c"
  done
}

# Two users each overwrite 2,000 files of 8 KB, over and over, for a quarter of an hour.
space() {
  start 1 "${1:-10s}"
  for user in admin other; do
    mkdir "$dir/$user"
    while ((SECONDS < 900)); do
      head -c 16384000 /dev/urandom | split -b 8192 -a 3 - "$dir/$user/"
      forkguard --home "$dir/c/users/$user" put -r "$dir/$user" "/$user"
      echo >>"$dir/passes"
      sleep 1
    done &
  done
  while sleep 60 && ((SECONDS < 910)); do
    echo "$SECONDS s: $(($(wc -l <"$dir/passes") * 16)) MB written; MB on disk:" $(cd "$dir/c/nodes/0/data" && du -sm -- * 2>/dev/null | awk '{print $2, $1}') \
      "(tables $(cat "$dir"/c/nodes/0/data/ledger/*.sst 2>/dev/null | wc -c | awk '{print int($1/1e6)}'))"
  done
  wait
}

growth() {
  start "${NODES:-3}" "${RETENTION:-10min}"
  # Left to itself the tool would take 32 GB, for the sake of its own latency.
  GOGC=150 forkguard dev load --cluster "$dir/c" --generate churn --quick-check --json "$@" &
  while sleep 60 && kill -0 $! 2>/dev/null; do
    for node in "$dir"/c/nodes/*; do
      echo "$SECONDS s, node ${node##*/}: $(($(ps -o rss= "$(cat "$node/pid")") / 1024)) MiB in memory," \
        "$(du -sm "$node/data" 2>/dev/null | cut -f1) on disk, of which $(du -sm "$node/data/ledger" 2>/dev/null | cut -f1) in the ledger, $(grep -c 'collected garbage' "$node/log") rounds"
    done
  done
  wait $!
  for pid in $(cat "$dir"/c/nodes/*/pid); do
    awk '/VmHWM/ { print "at most", int($2 / 1024), "MiB" }' "/proc/$pid/status"
    kill -KILL "$pid"
  done
  sleep 5 # for the kernel to take back their memory
  SECONDS=0
  forkguard dev up "$dir/c" --timeout 5m >/dev/null 2>&1
  forkguard --home "$dir/c/users/other" --timeout 5m ls / >/dev/null
  echo "serving $SECONDS s after a restart"
}

"$mode" "$@"
