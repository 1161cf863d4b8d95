#!/usr/bin/env bash
# What garbage collection costs, and what it frees. Needs forkguard and jq.
#
#   bench/collect.sh waits [ARGS...]   p99 with and without collection, in turn
#   bench/collect.sh space [PERIOD]    node 0's disk under steady overwriting
#
# ARGS go to "forkguard dev load".
set -euo pipefail
mode=$1; shift
dir=$(mktemp -d)
trap 'forkguard dev down "$dir/c" 2>/dev/null; rm -rf "$dir"' EXIT

start() { # with this retention
  forkguard dev up "$dir/c" --nodes 3 --users admin >/dev/null 2>&1
  forkguard --home "$dir/c/users/admin" retention "$1"
}

waits() {
  for retention in forever 6s forever 6s forever 6s; do
    start $retention
    forkguard dev load --cluster "$dir/c" --generate peak --quick-check --json "$@" 2>"$dir/err" |
      jq -r --arg r $retention \
        '"retention \($r): read \(.read.p50_ms) / \(.read.p99_ms) ms, save \(.save.p50_ms) / \(.save.p99_ms) ms, failed \(.failed), wrong \(.wrong), lost \(.lost)"' ||
      tail -3 "$dir/err"
    echo "  $(cat "$dir"/c/nodes/*/log | grep -c 'collected garbage') rounds"
    forkguard dev down "$dir/c" 2>/dev/null
    rm -rf "$dir/c"
  done
}

# Two users each overwrite 2,000 files of 8 KB, over and over, for five minutes.
space() {
  forkguard dev up "$dir/c" --nodes 1 --users admin,other >/dev/null 2>&1
  forkguard --home "$dir/c/users/admin" retention "${1:-10s}"
  for user in admin other; do
    mkdir "$dir/$user"
    while ((SECONDS < 300)); do
      head -c 16384000 /dev/urandom | split -b 8192 -a 3 - "$dir/$user/"
      forkguard --home "$dir/c/users/$user" put -r "$dir/$user" "/$user"
      echo >>"$dir/passes"
      sleep 1
    done &
  done
  while sleep 30 && ((SECONDS < 310)); do
    echo "$SECONDS s: $(($(wc -l <"$dir/passes") * 16)) MB written; MB on disk:" $(cd "$dir/c/nodes/0/data" && du -sm -- * 2>/dev/null | awk '{print $2, $1}')
  done
  wait
}

"$mode" "$@"
