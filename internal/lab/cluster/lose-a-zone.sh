#!/usr/bin/env bash
# Measures the loss of a zone under load: the longest waits, and whether anything fails or is lost.
#
#   lose-a-zone.sh PROGRAM cut|wipe|kill|pause|none leader|other [NODES] [flags of "dev trace"]
#
# The third word says which zone is lost, 5 s into the load. It stays lost until the load has ended.
set -euo pipefail
program=$1 fault=$2 which=$3 nodes=${4:-9}
work=$(mktemp -d)
trap '"$program" dev down "$work/cluster"; rm -rf "$work"' EXIT
admin() { "$program" --home "$work/cluster/users/alice" --timeout 120s "$@"; }

"$program" dev up "$work/cluster" --nodes "$nodes" --zones 3
leader=$(admin cluster status | awk '$4 == "leader" { print $1 }')
zone=$((leader % 3))
[ "$which" = leader ] || zone=$(((zone + 1) % 3))

"$program" dev trace "$work/trace" --users 100 --files 5000 --scale 0.05 --duration 20s --max-gb 0.3 "${@:5}"
if [ "$fault" != none ]; then
  awk -F '\t' -v OFS='\t' -v fault="$fault" -v zone=$zone -v nodes="$nodes" '
    !struck && $1 + 0 >= 5000000 { struck = 1; for (n = zone; n < nodes; n += 3) print $1, "-", fault, n }
    { print }' "$work/trace/ops.tsv" >"$work/ops.tsv"
  mv "$work/ops.tsv" "$work/trace/ops.tsv"
fi
"$program" dev load "$work/trace" --cluster "$work/cluster" --json
