#!/usr/bin/env bash
# Takes the blocks from one of five nodes, and times their return: on an idle cluster, and under load. Needs jq.
#
#   bench/refill.sh PROGRAM DIR [CASE...]
#
# DIR keeps the cluster for later runs. The cases are idle, loaded, and control, which restarts the node under load with its blocks.
# GB (4) is how much is stored, SCALE (0.25) the load as a multiple of the peak, and DURATION (10s) how long that lasts.
set -euo pipefail
program=$(realpath "$1") dir=$(realpath -m "$2")
shift 2
cluster=$dir/cluster node=$dir/cluster/nodes/4
trap '"$program" dev down "$cluster" 2>/dev/null' EXIT
up() { "$program" dev up "$cluster" --nodes 5 --users admin,other "$@" >/dev/null 2>&1; }
ask() { curl -sf --noproxy '*' "http://$(<"$cluster/nodes/$1/pprof")/$2"; }
total() { for n in 0 1 2 3; do ask $n metrics; done | awk -v m="forkguard_node_$1" '$1 == m { sum += $2 } END { printf "%d", sum }'; }
load() {
  "$program" dev load --cluster "$cluster" --keep "$dir/kept" --generate peak --users 200 --files 20000 --max-gb 0.2 --quick-check --json \
    --scale "${SCALE:-0.25}" --tree-seed 1 --seed $RANDOM --duration "$1" 2>"$dir/log"
}
await_ready() { until ask "$1" readyz >/dev/null; do sleep .05; done; }

# restart CASE prints how long node 4 takes to be ready again.
restart() {
  local began copied
  "$program" dev fault "$cluster" kill 4 >/dev/null 2>&1
  [ "$1" = control ] || mv "$node/data/blocks" "$dir/lost"
  copied=$(total blocks_copied_total) began=$EPOCHREALTIME
  up --only 4
  await_ready 4
  ask 4 metrics | awk -v name="$1" -v began="$began" -v ended="$EPOCHREALTIME" -v copied=$(($(total blocks_copied_total) - copied)) '
    { m[$1] = $2 } END { s = ended - began; mb = m["forkguard_node_block_bytes"] / 1e6; printf "%s: ready after %.1f s", name, s
      if (name != "control") printf ", %d MB at %d MB/s, each block sent %.2f times", mb, mb / s, copied / m["forkguard_node_blocks"]; print "" }'
}

mkdir -p "$dir"
up
if [ ! -d "$dir/kept" ]; then
  seq $((${GB:-4} * 4)) | xargs -P 4 -I{} sh -c "head -c 250M /dev/urandom >'$dir/source-{}'"
  for source in "$dir"/source-*; do
    "$program" --home "$cluster/users/admin" put "$source" "/${source##*/}"
    rm "$source"
  done
  load 1s >/dev/null
  echo "the disk, written and synced: $(dd if=/dev/zero of="$dir/probe" bs=4M count=500 conv=fdatasync 2>&1 | awk 'END { print $(NF - 1), $NF }')"
  rm "$dir/probe"
fi
for case; do
  for n in 0 1 2 3 4; do await_ready $n; done
  if [ "$case" = idle ]; then
    restart idle
  else
    reads=$(total reads_total)
    load "${DURATION:-10s}" >"$dir/report" &
    until (($(total reads_total) > reads + 3000)); do sleep .1; done
    restart "$case"
    wait $!
    jq -r '"  p50/p99 in ms: reads \(.read.p50_ms)/\(.read.p99_ms), saves \(.save.p50_ms)/\(.save.p99_ms); failed \(.failed), wrong \(.wrong), lost \(.lost)"' "$dir/report"
  fi
  rm -rf "$dir/lost"
done
