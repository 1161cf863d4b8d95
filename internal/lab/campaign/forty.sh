#!/usr/bin/env bash
# Forty nodes on this machine, under a multiple of the peak for 90 s. Nodes 0 to 9 are
# cut off from 15 s to 35 s. All are killed at 55 s, and started again at 57 s.
#
#   internal/lab/campaign/forty.sh FORKGUARD SCALE
#
# It exits with 0 if no operation failed, was wrong or lost, or raised an alarm.
# A scale of 0.25 takes 32 cores and 80 GB of memory.
set -eu
fg=$(realpath "$1") scale=$2 dir=$(mktemp -d -p /dev/shm)
trap '"$fg" dev down "$dir/c"; rm -rf "$dir"' EXIT
cd "$dir"

"$fg" dev trace t --scale "$scale" --duration 90s --max-gb 0.5 --seed 1
awk -F'\t' '
  function strike(at, op, count, n) { for (n = 0; n < count; n++) print at "\t-\t" op "\t" n }
  $1 + 0 >= 15e6 && step == 0 { strike(15000000, "cut", 10); step++ }
  $1 + 0 >= 35e6 && step == 1 { print "35000000\t-\theal\t-"; step++ }
  $1 + 0 >= 55e6 && step == 2 { strike(55000000, "kill", 40); step++ }
  $1 + 0 >= 57e6 && step == 3 { print "57000000\t-\theal\t-"; step++ }
  { print }' t/ops.tsv >ops.tsv
mv ops.tsv t/ops.tsv
"$fg" dev up c --nodes 40

# Linux may share the CPU evenly between sessions, and each node is one.
# In a single process, the 1,000 clients would get no more than one node does.
shares=16
load=("$fg" --timeout 90s dev load t --split-cores=false --meet "127.0.0.1:$((20000 + RANDOM % 9000))")
export GOMAXPROCS=4
for ((i = 1; i < shares; i++)); do setsid "${load[@]}" --share $i/$shares >share$i 2>&1 & done
"${load[@]}" --share 0/$shares --cluster c
