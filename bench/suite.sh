#!/usr/bin/env bash
# Runs the standard cases once each, and prints a row of a Markdown table for each.
#
#   bench/suite.sh FORKGUARD_BINARY SCALE [CASE...]
#   for run in 1 2 3; do bench/suite.sh ./forkguard 0.1; done | sort
#
# SCALE is the multiple of the peak. MORE holds further flags for "dev load". It needs jq.
set -euo pipefail

declare -A cases=(
  [peak]="--generate peak --files 1000000 --duration 15s"
  [crowd]="--generate crowd --duration 10s"
  [writes]="--generate writes --users 4000 --duration 15s"
  [faults]="--generate faults --duration 27s"
  [return]="--generate return --duration 20s"
  [far]="--generate peak --delay 20ms --duration 10s"
)
(($# >= 2)) || { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
binary=$1 scale=$2
shift 2
(($#)) || set -- peak crowd writes faults return far

for name; do
  # A run in which operations failed exits with 1, and still has its figures.
  # shellcheck disable=SC2086
  { "$binary" dev load --json --quick-check --scale "$scale" ${cases[$name]} ${MORE-} || true; } |
    jq -r --arg name "$name ×$scale" '
      def ms: if . >= 3600000 then "failed" else . * 10 | round / 10 end;
      [$name, .ops, "\(.failed)/\(.wrong)/\(.lost)/\(.alarms)",
       (.read.p50_ms, .read.p99_ms, .save.p50_ms, .save.p99_ms, .first_op_p99_ms | ms), .longest_stall_ms,
       (.overhead_bytes_per_op, .overhead_bytes_per_save, .client_cpu_us_per_op, .server_cpu_us_per_op, .max_node_rss_mb | round)]
      | "| " + (map(tostring) | join(" | ")) + " |"'
done
