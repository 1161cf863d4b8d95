#!/usr/bin/env bash
# Shows where the time of an update goes when there is only one at a time, as on a default mount.
# It makes directories through a mount on three nodes, and prints the mean of each stage in microseconds.
#
#   bench/lone.sh FORKGUARD                     as root
#   TMPDIR=/dev/shm bench/lone.sh FORKGUARD     with no disk to sync
#   taskset -c 0-1 bench/lone.sh FORKGUARD      with no idle core to wake
set -euo pipefail
forkguard=$(realpath "$1")
count=${COUNT:-500} monitor=127.0.0.1:${PORT:-9905}
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; "$forkguard" dev down "$work/cluster" &>/dev/null; rm -rf --one-file-system "$work"' EXIT
cd "$work"
mkdir mnt
"$forkguard" dev up cluster --nodes "${NODES:-3}" &>/dev/null
"$forkguard" --home cluster/users/bob mount --monitor "$monitor" mnt 2>mount.log &
timeout 30 sh -c 'until mountpoint -q mnt; do sleep 0.05; done'

stages() {
  curl -s --noproxy '*' "http://$monitor/metrics" | sed -nE 's/^forkguard_client_stage_seconds_sum.stage="(save|save_servers|sync)". /\1 /p'
}
mkdir mnt/dir mnt/dir/warm{1..50}
before=$(stages) began=$EPOCHREALTIME
seq -f mnt/dir/%g "$count" | xargs mkdir
ended=$EPOCHREALTIME
paste <(echo "$before"$'\n'"call $began") <(stages; echo "call $ended") |
  awk -v count="$count" '{ printf "%s %.0f ", $1, ($4 - $2) / count * 1e6 } END { print "" }'
